#include <cstdlib>

#include "core/bytes.h"
#include "viewing/viewing_collector.h"
#include "viewing/viewing_report.h"

// Whatever a collector accepts can be reported.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  auto records = parse_viewing_upload("relay-1", as_string_view({data, size}));
  if (!records) return 0;
  merge_records(*records);
  const nlohmann::json summary = summarize_show({}, *records);
  if (summary.value("viewing_count", 0U) + summary.value("refused_viewer_count", 0U) !=
      describe_viewings(*records, {}).size()) {
    std::abort();
  }
  if (format_viewings_csv(*records, {}).empty()) std::abort();
  return 0;
}
