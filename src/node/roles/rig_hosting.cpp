#include "node/roles/rig_hosting.h"

#include <unistd.h>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "control/json_types.h"
#include "node/roles/roles.h"
#include "node/roles/set_object_json.h"
#include "rig/cue_messages.h"
#include "runtime/state_file.h"

namespace voxcast {
namespace {

constexpr const char* correction_file_name = "correction.bin";
constexpr const char* background_file_name = "background.bin";

Result<std::string> serve_cue_request(RigServer& server, TimePoint now, const std::string& body) {
  if (body.empty()) {
    if (const auto time = server.get_timebase().find_cluster_time(now)) return dump_json(*time);
    return make_error(ErrorCode::Unavailable, "the rig does not know the cluster time yet");
  }
  const std::optional<Cue> cue = parse_rig_cue_message(as_byte_span(body));
  if (!cue)
    return make_error(ErrorCode::InvalidInput, "the cue is malformed, or its time is out of range");
  VOXCAST_RETURN_IF_ERROR(server.publish_cue(now, *cue));
  return std::string();
}

}  // namespace

nlohmann::json describe_rig(RigServer& server) {
  const RigServerStatus status = server.get_status();
  return {{"subscriber_count", status.subscriber_count},
          {"sample_count", status.sample_count},
          {"images_total", status.image_count},
          {"audio_packets_total", status.audio_packet_count},
          {"skipped_messages_total", status.skipped_message_count},
          {"background", server.get_corrector().get_background_state()},
          {"error", status.source_error.empty() ? server.get_corrector().get_view_error()
                                                : status.source_error}};
}

std::unique_ptr<RigServer> make_rig_server(RoleHost& host, RigServerOptions options) {
  options.node_name = host.get_process().get_node().name;
  options.timebase = host.get_timebase_options();
  options.seed = generate_run_seed();
  options.audio_delay = from_milliseconds(host.get_process().get_node().rig.audio_delay_ms);
  Network& network = host.get_process().get_network();
  auto server = std::make_unique<RigServer>(network, std::move(options));
  ImageCorrector& corrector = server->get_corrector();
  persist_calibration(host, corrector);
  network.add_route(
      background_route, {Role::Operator},
      [&corrector](TimePoint now, const HttpRequest& request, const HttpResponder& respond) {
        const auto kept_areas = parse_json_value<std::vector<StageArea>>(request.body);
        if (!kept_areas) return respond(make_http_response(kept_areas.error()));
        corrector.start_background_capture(now, *kept_areas);
        respond({});
      });
  network.add_route(set_objects_route, {Role::Operator},
                    [&corrector](TimePoint, const HttpRequest&, const HttpResponder& respond) {
                      respond({.body = dump_json(corrector.get_set_objects())});
                    });
  network.add_route(
      cue_route, {Role::Operator},
      [&rig = *server](TimePoint now, const HttpRequest& request, const HttpResponder& respond) {
        respond(make_http_response(serve_cue_request(rig, now, request.body)));
      });
  return server;
}

void persist_calibration(RoleHost& host, ImageCorrector& corrector) {
  for (const auto& [file_name, restore_state] :
       {std::pair(correction_file_name, &ImageCorrector::restore_correction),
        {background_file_name, &ImageCorrector::restore_background}}) {
    const Result<StateFile> file =
        read_state_file(host.get_process().get_data_directory() / file_name);
    const Status status =
        file ? (corrector.*restore_state)(as_byte_span(file->contents)) : file.error();
    if (!status && status.error().code != ErrorCode::NotFound)
      spdlog::warn("{}: {}", file_name, status.error().message);
  }
  const auto save_file = [&host](const char* file_name, const Bytes& bytes) {
    host.save_file(file_name, std::string(as_string_view(bytes)));
  };
  corrector.set_state_handlers({std::bind_front(save_file, correction_file_name),
                                std::bind_front(save_file, background_file_name)});
}

Result<std::unique_ptr<AudioSource>> open_audio_source(const RigConfig& rig) {
  if (rig.audio == "generated") return make_music_source();
  if (rig.audio == "file") return open_audio_file_source(rig.audio_path);
  if (rig.audio == "stdin") return make_pcm_stream_source(STDIN_FILENO);
  if (rig.audio == "pipe") return open_pcm_pipe_source(rig.audio_path);
  return std::unique_ptr<AudioSource>();
}

void run_rig_server(RoleHost& host, RigServer& server) {
  host.run_role(server, [&](TimePoint) { return describe_rig(server); });
}

}  // namespace voxcast
