// Chooses the ground's key for which a satellite encrypts its new streams (journal/end-to-end-encryption.md).
#pragma once

#include "fleet/agent/stream_key_replica.hpp"

namespace crossflow {

class Sender;

class StreamKeySelector {
 public:
  /// The referenced objects must outlive the selector.
  StreamKeySelector(bool is_enabled, const Credentials& credentials, StreamKeyReplica& replica, Sender& sender)
      : is_enabled_(is_enabled), credentials_(credentials), replica_(replica), sender_(sender) {}

  void poll(TimePoint now, WallTime wall_time);
  /// Call it after each reply. The keys then also cross the nodes of version 0.3.0, once the ground has rejected a
  /// stream.
  void exchange_announcements();
  [[nodiscard]] StreamKeyKind get_kind() const { return kind_; }

 private:
  const bool is_enabled_;
  const Credentials& credentials_;
  StreamKeyReplica& replica_;
  Sender& sender_;
  StreamKeyKind kind_ = StreamKeyKind::None;
  std::optional<StreamPublicKey> ground_key_;
  StreamPrivateKey ephemeral_key_{};
};

}  // namespace crossflow
