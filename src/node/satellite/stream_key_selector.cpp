#include "node/satellite/stream_key_selector.hpp"

#include "base/crypto/credentials.hpp"
#include "base/crypto/installation_key.hpp"
#include "transfer/format/stream_envelope.hpp"
#include "transfer/source/sender.hpp"

namespace crossflow {

void StreamKeySelector::poll(TimePoint now, WallTime wall_time) {
  std::optional<StreamPublicKey> ground_key = credentials_.get_installation_keys().newest_public_key;
  StreamKeyKind kind = StreamKeyKind::Installation;
  if (const std::optional<AnnouncedKeys>& keys = replica_.get_keys()) {
    kind = wall_time < keys->daily_expiry ? StreamKeyKind::Daily : StreamKeyKind::Reserve;
    ground_key = kind == StreamKeyKind::Daily ? keys->daily_key : keys->reserve_key;
  }
  if (!is_enabled_ || !ground_key || (ground_key == ground_key_ && replica_.get_ephemeral_key() == ephemeral_key_))
    return;
  ground_key_ = ground_key;
  ephemeral_key_ = replica_.get_ephemeral_key();
  // Only a faulty ground node signs an invalid key. The previous one then stays in use.
  auto sealer = StreamSealer::create(ephemeral_key_, *ground_key);
  if (!sealer) return;
  kind_ = kind;
  sender_.set_needs_keys(kind == StreamKeyKind::Installation);  // Neighbors of version 0.3.0 pass no keys on.
  sender_.set_stream_sealer(std::move(*sealer), now);
}

void StreamKeySelector::exchange_announcements() {
  const std::string document = sender_.take_key_announcement();
  if (document.empty()) return;
  replica_.handle_announcement(document);
  if (replica_.get_announcement() != document) sender_.send_key_announcement(replica_.get_announcement());
}

}  // namespace crossflow
