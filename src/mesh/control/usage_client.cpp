#include "mesh/control/usage_client.hpp"

#include "mesh/control/message_codec.hpp"
#include "mesh/control/state_codec.hpp"

namespace crossflow {
namespace {

/// The usage of other groups changes only when their flows start or end.
constexpr int kUsagePeriods = 3;

}  // namespace

void UsageClient::send_request(const RoundInput& input, const RoundOutput& output, TimePoint now) {
  const std::optional<PortIndex> port = context_.uplink_routes.get_parent_port();
  if (now < request_time_ || !port || context_.channels.is_congested(*port)) return;
  const Duration interval = std::max(input.period, kUsagePeriods * context_.settings.round_period);
  request_time_ = now + interval - input.period / 2;
  control::Usage& request = *context_.channels.get_message(*port).add_usage_requests();
  request.set_sender(context_.member);
  for (const SatelliteState& satellite : input.satellites) {
    if (std::ranges::any_of(satellite.links, [](const LinkState& link) { return !link.peer; }))
      request.add_members(satellite.id);
  }
  request.set_interval_ms(encode_milliseconds(interval));
  *request.mutable_table() = encode_usage(output.usage);
}

void UsageClient::handle_reply(control::Usage reply, TimePoint now) {
  expiry_time_ = now + kValidPeriods * decode_milliseconds(reply.interval_ms());
  reply_ = std::move(reply);
}

}  // namespace crossflow
