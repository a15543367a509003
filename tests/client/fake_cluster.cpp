#include "client/fake_cluster.h"

#include <gtest/gtest.h>

#include "protocol/audio_messages.h"

namespace voxcast {
namespace {

constexpr Duration time_step = 1ms;
constexpr Duration cluster_clock_offset = 77h;
constexpr Duration pipeline_delay = 60ms;
constexpr std::uint8_t layer_count = 3;

SharedLayer make_layer(ClusterTime capture_time, std::uint8_t layer_index, std::size_t size) {
  std::optional<CaptureBound> bound;
  if (layer_index == 0) bound = {TimePoint(capture_time.time_since_epoch() - cluster_clock_offset)};
  return std::make_shared<EncodedLayer>(
      EncodedLayer{.frame_id = {1, capture_time},
                   .layer_index = layer_index,
                   .layer_count = layer_count,
                   .full_layer_count = layer_count,
                   .voxel_size = 0.064F / static_cast<float>(1 << layer_index),
                   .slices = {{.key_payload = Bytes(size), .point_count = 1000U << layer_index}},
                   .capture_bound = bound});
}

}  // namespace

FakeCluster::FakeCluster(int near_relay_count, int far_relay_count, std::uint64_t seed)
    : random_(seed),
      viewer_handler_([this](ConnectionId connection, ByteSpan message) {
        if (!is_viewer_suspended) client->handle_message(now, 2 * connection - 1, message);
      }),
      relay_handler_([this](ConnectionId connection, ByteSpan message) {
        handle_viewer_message(2 * connection - 1, message);
      }) {
  network_.set_time(now.time_since_epoch());
  // The access link's delay toward the viewer is that of downlink_.
  network_.get_delay = [this](const NodeRecord& source, const NodeRecord& destination) {
    return source.name == viewer_host_.record.name ? link.one_way_delay + link.uplink_queue_delay +
                                                         get_relay(destination.name).extra_delay
                                                   : get_relay(source.name).extra_delay;
  };
  viewer_host_.ingress_link = &downlink_;
  downlink_.draw_jitter = [this] {
    return from_seconds(std::pow(random_.draw_uniform(), 20) * to_seconds(link.max_jitter));
  };
  for (int index = 0; index < near_relay_count + far_relay_count; ++index) {
    const bool is_near = index < near_relay_count;
    const std::string name = "relay-" + std::to_string(index);
    relays.push_back({.contact = {name, is_near ? "near" : "far", {name, 1}},
                      .extra_delay = is_near ? 0ms : 45ms,
                      .source_delay = is_near ? 5ms : 40ms});
    // send_directory() lists all relays in one message.
    network_.add_host({.name = name}, &relay_handler_).max_message_size = SIZE_MAX;
  }
}

void FakeCluster::start_viewer(StageName stage, std::size_t contact_count) {
  std::vector<Address> contacts;
  while (contacts.size() < contact_count)
    contacts.push_back(relays[contacts.size()].contact.address);
  ViewerOptions options{.relay_addresses = contacts,
                        .ticket = "ticket",
                        .stage = std::move(stage),
                        .seed = random_.draw_bits()};
  options.uses_web_addresses = is_browser;
  if (is_browser) {
    for (FakeRelay& relay : relays) {
      const Address& address = relay.contact.address;
      relay.contact.web_url = "http://" + address.host + ":" + std::to_string(address.port);
    }
  }
  client.emplace(*this, std::move(options));
  client->start(now);
}

void FakeCluster::run_for(Duration duration) {
  for (const TimePoint end_time = now + duration; now < end_time;) run_step();
}

Duration FakeCluster::measure_freeze(Duration duration) {
  const std::size_t first_index = displayed.size();
  TimePoint previous_time = displayed.empty() ? now : std::max(displayed.back().time, now - 45ms);
  run_for(duration);
  Duration freeze{};
  for (const DisplayEvent& event : std::span(displayed).subspan(first_index)) {
    freeze = std::max(freeze, event.time - std::exchange(previous_time, event.time));
  }
  return std::max(freeze, now - previous_time);
}

void FakeCluster::run_step() {
  if (now >= next_frame_time_) {
    const ClusterTime capture_time = get_cluster_time() - (now - next_frame_time_);
    next_frame_time_ += 33333us;
    for (FakeRelay& relay : relays) {
      run_after(pipeline_delay + relay.source_delay, [this, &relay, capture_time] {
        if (relay.has_source) publish_frame(relay, capture_time);
      });
    }
  }
  if (get_cluster_time().time_since_epoch() % audio_packet_duration == 0us && has_audio) {
    for (FakeRelay& relay : relays) {
      relay.stores["main"].add_audio(now, get_cluster_time(),
                                     {1, get_cluster_time() - audio_packet_duration, Bytes(240)});
    }
  }
  downlink_.delay = link.one_way_delay;
  downlink_.stall_end_time = link.stall_end_time;
  network_.run_due_events();
  for (auto& [id, session] : sessions_) {
    if (session.sender) session.sender->send_pending(now);
  }
  if (client && !is_viewer_suspended) run_viewer();
  now += time_step;
  network_.set_time(now.time_since_epoch());
}

void FakeCluster::run_after(Duration delay, std::function<void()> action) {
  network_.post_action(viewer_host_, delay, std::move(action));
}

void FakeCluster::run_viewer() {
  if (now >= client->get_next_timeout()) {
    client->handle_timeout(now);
    ASSERT_GT(client->get_next_timeout(), now);
  }
  while (client->poll_decode_job(now))
    gate_.add_frame(now, client->handle_decode_result(now, true, 1ms).value());
  if (now < next_tick_time_) return;
  next_tick_time_ = now + 11ms;
  const std::optional<ScheduledFrame> frame = gate_.select_frame(now);
  if (!frame) return;
  const ClusterTime capture_time = frame->frame_id.capture_time;
  if (!displayed.empty()) ASSERT_GT(capture_time, displayed.back().frame.frame_id.capture_time);
  displayed.push_back({now, get_cluster_time() - capture_time, *frame});
  ASSERT_LE(displayed.back().age, max_frame_age);
  ASSERT_GE(displayed.back().age, 0ms);
}

void FakeCluster::publish_frame(FakeRelay& relay, ClusterTime capture_time) {
  relay.status.newest_capture_time = capture_time;
  relay.status.frame_age = std::max(get_cluster_time() - capture_time, 0us);
  for (const char* stage : {"main", "side"}) {
    for (std::uint8_t layer_index = 0; layer_index < layer_count; ++layer_index) {
      relay.stores[stage].add_layer(
          now, std::max(get_cluster_time(), capture_time),
          make_layer(capture_time, layer_index, layer_index == 0 ? base_layer_size : layer_size));
    }
  }
}

void FakeCluster::restart_relay(FakeRelay& relay) {
  relay.is_silent = false;
  for (auto& [id, session] : sessions_) {
    if (session.relay == &relay) session = {&relay, session.kind};
  }
}

void FakeCluster::reset_connections(FakeRelay& relay) {
  for (const auto& [id, session] : sessions_) {
    if (session.relay != &relay) continue;
    run_after(link.one_way_delay, [this, id = id] {
      client->handle_closed(now, id, make_error(ErrorCode::Unavailable, "reset"));
    });
  }
}

void FakeCluster::broadcast_status(FakeRelay& relay) {
  ++relay.status.sequence_number;
  for (const auto& [id, session] : sessions_) {
    if (session.relay == &relay) send_control_message(*this, id + 1, relay.status);
  }
}

ClusterTime FakeCluster::get_cluster_time() const {
  return ClusterTime(now.time_since_epoch() + cluster_clock_offset);
}

FakeRelay& FakeCluster::get_primary_relay() { return get_relay(client->get_relay_name()); }

FakeRelay& FakeCluster::get_relay(const NodeName& name) {
  const auto relay =
      std::ranges::find(relays, name, [](const FakeRelay& other) { return other.contact.name; });
  return relays.at(relay - relays.begin());
}

int FakeCluster::count_open_connections() const { return static_cast<int>(sessions_.size()); }

int FakeCluster::count_active_sessions() const {
  return static_cast<int>(std::ranges::count_if(
      sessions_, [](const auto& entry) { return entry.second.sender != nullptr; }));
}

int FakeCluster::count_pending_handshakes(TransportKind kind) const {
  return static_cast<int>(std::ranges::count_if(sessions_, [&](const auto& entry) {
    return entry.second.kind == kind && !entry.second.is_established;
  }));
}

ConnectionId FakeCluster::open_connection(TimePoint, const Address& address, TransportKind kind,
                                          Role) {
  ++handshake_count;
  websocket_count += kind == TransportKind::WebSocket ? 1 : 0;
  const ConnectionId id =
      2 * network_.connect_hosts(viewer_host_, network_.get_host(address.host)) - 1;
  sessions_[id] = {&get_relay(address.host), kind};
  if (link.only_open_port.value_or(address.port) == address.port) attempt_handshake(id);
  return id;
}

ConnectionId FakeCluster::open_relay_connection(TimePoint, const Address& address,
                                                TransportKind kind, const HandshakeClaim& claim) {
  const ConnectionId id = open_connection(now, address, kind, Role::Relay);
  if (!get_relay(address.host).is_saturated ||
      parse_claim(claim.text).value_or(ClaimFields()).is_urgent)
    return id;
  close_connection(id);
  refusal_times.push_back(now);
  run_after(link.one_way_delay, [this, id] { client->handle_refused(now, id, 500ms); });
  return id;
}

void FakeCluster::attempt_handshake(ConnectionId id) {
  const bool is_queued =
      serializes_websockets && std::ranges::any_of(sessions_, [&](const auto& entry) {
        return entry.first < id && entry.second.kind == TransportKind::WebSocket &&
               !entry.second.is_established;
      });
  if (Session* session = is_queued ? nullptr : find_reachable_session(id)) {
    session->is_established = true;
    const int flight_count = 2 * get_handshake_round_trip_count(session->kind);
    run_after(std::max(now, link.stall_end_time) - now +
                  flight_count / 2 * link.uplink_queue_delay +
                  flight_count * (link.one_way_delay + session->relay->extra_delay),
              [this, id] { client->handle_connected(now, id, {}); });
  } else if (sessions_.contains(id)) {
    run_after(300ms, [this, id] { attempt_handshake(id); });
  }
}

FakeCluster::Session* FakeCluster::find_reachable_session(ConnectionId id) {
  const auto entry = sessions_.find(id);
  if (entry == sessions_.end() || entry->second.relay->is_silent) return nullptr;
  if (link.blocks_udp && entry->second.kind == TransportKind::Datagram) return nullptr;
  if (link.blocks_tcp && entry->second.kind == TransportKind::WebSocket) return nullptr;
  return random_.draw_bernoulli(link.loss_probability) ? nullptr : &entry->second;
}

void FakeCluster::send_message(ConnectionId id, std::span<const ByteSpan> parts) {
  const bool is_from_viewer = id % 2 == 1;
  if (!is_from_viewer) --id;
  const Session* session = find_reachable_session(id);
  if (!session || !session->is_established) return;
  Bytes message;
  for (const ByteSpan part : parts) ByteWriter(message).write_bytes(part);
  if (session->kind == TransportKind::Datagram && message.size() > link.max_udp_message_size)
    return;
  VirtualNetwork::Host& source =
      is_from_viewer ? viewer_host_ : network_.get_host(session->relay->contact.name);
  source.send_bytes((id + 1) / 2, message);
}

void FakeCluster::close_connection(ConnectionId id) { sessions_.erase(id); }

void FakeCluster::handle_viewer_message(ConnectionId id, ByteSpan message) {
  if (!sessions_.contains(id)) return;
  Session& session = sessions_[id];
  if (const auto ping = parse_message<ClockPing>(message)) {
    const ClusterTime time = get_cluster_time() + session.relay->clock_lead;
    send_control_message(*this, id + 1,
                         ClockPong{{ping->send_time, time, 0us, now}, session.relay->status});
  } else if (const auto request = parse_message<JoinRequest>(message)) {
    ++join_request_count;
    if (!ignores_join_requests) handle_join(id + 1, session, *request);
  } else if (parse_message<StageProofRequest>(message)) {
    ++proof_request_count;
  } else if (const auto audio_request = parse_message<AudioRequest>(message)) {
    ++audio_request_count;
    const RingBuffer<StoredAudio>& audio = session.relay->stores["main"].get_audio();
    AudioResponse response{"main"};
    for (auto index = audio.get_begin_index(); index < audio.get_end_index(); ++index) {
      if (audio[index].packet.capture_time >= audio_request->first_capture_time)
        response.packets.push_back(audio[index].packet);
    }
    send_control_message(*this, id + 1, response);
  } else if (parse_message<SourceHintRequest>(message)) {
    // The answer of a complete SourceCensus.
    SourceHints hints;
    for (const FakeRelay& relay : relays) {
      if ((relay.has_source || relay.is_silent) && hints.relays.size() < max_source_hint_count)
        hints.relays.push_back(relay.contact);
    }
    if (now >= census_time && !hints.relays.empty()) send_control_message(*this, id + 1, hints);
  } else if (parse_message<DirectoryRequest>(message)) {
    send_directory(id + 1, *session.relay);
  } else if (session.sender) {
    session.sender->handle_feedback(now, message);
  }
}

void FakeCluster::handle_join(ConnectionId id, Session& session, const JoinRequest& request) {
  FakeRelay& relay = *session.relay;
  if (request.is_trial) relay.status.load = relay.trial_load.value_or(relay.status.load);
  JoinResponse response{.request_id = request.request_id,
                        .result = request.is_standby ? JoinResult::Standby : relay.join_result,
                        .stage = request.stage.empty() ? "main" : request.stage,
                        .status = relay.status,
                        .redirect = relay.redirect};
  if (response.result == JoinResult::Redirected && !request.allows_redirect)
    response.result = JoinResult::Admitted;
  if (response.stage != "main" && response.stage != "side")
    response.result = JoinResult::UnknownStage;
  if (response.stage == "private") response.result = JoinResult::StageNotAllowed;
  if (request.resume_token.empty() && is_ticket_expired)
    response.result = JoinResult::TicketExpired;
  if (!request.resume_token.empty() && is_resume_token_expired)
    response.result = JoinResult::InvalidTicket;
  if (response.stage == full_stage && !request.is_standby) response.result = JoinResult::Full;
  if (response.result == JoinResult::Admitted) {
    response.resume_token = "token";
    response.pass = HandshakePass{.id = 1, .key = "key"};
  }
  if (response.result == JoinResult::TooFar) {
    response.distance = {request.send_time, max_frame_age};
    response.retry_delay = 1s;
  }
  if (!is_refusal(response.result))
    response.clock = ClockSample{request.send_time, get_cluster_time(), 0us, now};
  send_control_message(*this, id, response);
  if (session.request_id == 0) send_directory(id, relay);
  if (is_refusal(response.result)) return;
  if (session.sender && !request.is_trial) session.sender->set_layer_limit(max_layer_count);
  if (std::exchange(session.request_id, request.request_id) == request.request_id) return;
  if (response.result == JoinResult::Standby) return session.sender.reset();
  ++activation_count;
  if (request.is_trial) ++trial_count;
  session.sender = make_media_sender(*this, id, relay.stores[response.stage],
                                     {.transport_kind = session.kind,
                                      .channel = static_cast<MediaChannel>(request.request_id),
                                      .layer_limit = request.is_trial ? 1 : max_layer_count});
}

void FakeCluster::send_directory(ConnectionId id, const FakeRelay& relay) {
  RelayList list{.sender = relay.contact};
  if (sessions_[id - 1].request_id != 0) list.page = {.is_last = true};
  for (const FakeRelay& other : relays) {
    if (&other != &relay) list.other_relays.push_back(other.contact);
  }
  send_control_message(*this, id, list);
  send_control_message(*this, id, StageList{.total_count = 2, .stages = {{"main"}, {"side"}}});
}

}  // namespace voxcast
