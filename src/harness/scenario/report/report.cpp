#include "harness/scenario/report/report.h"

#include <fmt/core.h>

#include "harness/scenario/report/report_formats.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

Status write_reports(const RunContext& context, const Evaluation& evaluation,
                     std::filesystem::path path) {
  VOXCAST_RETURN_IF_ERROR(write_file(path, as_byte_span(format_json_report(context, evaluation))));
  if (path.extension() != ".json") return {};
  return write_file(path.replace_extension(".html"),
                    as_byte_span(format_html_report(context, evaluation)));
}

Status write_csv_files(const RunContext& context, std::filesystem::path seconds_path) {
  VOXCAST_RETURN_IF_ERROR(write_file(seconds_path, as_byte_span(format_seconds_csv(context))));
  if (seconds_path.extension() != ".csv") return {};
  return write_file(seconds_path.replace_extension(".freezes.csv"),
                    as_byte_span(format_freezes_csv(context)));
}

}  // namespace

int report_run(const Plan& plan, const RunRecord& record, const QualityModel& quality,
               const std::string& report_path, const std::string& seconds_csv_path) {
  const RunContext context(plan, record, quality);
  const Evaluation evaluation = evaluate_run(context);
  fmt::print("{}", format_summary(context, evaluation));
  Status status;
  if (!report_path.empty()) status = write_reports(context, evaluation, report_path);
  if (status && !seconds_csv_path.empty()) status = write_csv_files(context, seconds_csv_path);
  if (!status) fmt::print(stderr, "error: {}\n", status.error().message);
  if (!status || !record.invalid_reasons.empty()) return exit_invalid_run;
  return evaluation.has_passed() ? exit_criteria_passed : exit_criterion_failed;
}

}  // namespace voxcast
