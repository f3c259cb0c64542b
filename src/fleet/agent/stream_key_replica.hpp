// Every node keeps and forwards the newest public keys that a ground node has signed. Satellites encrypt their streams
// for them (journal/end-to-end-encryption.md).
#pragma once

#include <map>

#include "base/core/executor.hpp"
#include "base/core/port_map.hpp"
#include "base/core/random.hpp"
#include "base/crypto/stream_keys.hpp"
#include "fleet/channel/fleet_transport.hpp"
#include "fleet/documents/fleet_status.hpp"

namespace crossflow {

class Credentials;
class FileSystem;
namespace fleet {
class SignedDocument;
class StreamKeyUpdate;
}  // namespace fleet

struct AnnouncedKeys {
  StreamPublicKey daily_key{};
  WallTime daily_expiry;          ///< In whole milliseconds.
  StreamPublicKey reserve_key{};  ///< For a satellite that has had no two-way contact until daily_expiry.

  bool operator==(const AnnouncedKeys&) const = default;
};

/// Runs on the node's thread.
class StreamKeyReplica {
 public:
  /// Blocks while it loads its file in `directory`. The referenced objects must outlive the replica.
  StreamKeyReplica(const std::string& directory, const Credentials& credentials, FileSystem& file_system,
                   Executor& executor, FleetTransport& transport, FleetErrors& errors, std::uint64_t seed);

  void handle_session_change(PortIndex port, bool is_up);
  Result<> handle_update(PortIndex port, const fleet::StreamKeyUpdate& update);
  /// Takes the get_announcement() of a node that is no neighbor. Ignores an empty `document`.
  void handle_announcement(const std::string& document);
  /// Replaces any other keys, unless only a stolen key can have made their version. Only a ground node may call it.
  void publish_keys(const AnnouncedKeys& keys, WallTime now);
  /// Verifies the keys' signer again, and requests keys that the previous CAs may have made this node refuse.
  void handle_authority_change();
  void poll(TimePoint now);
  [[nodiscard]] OptionalTime get_wake_time() const { return is_saving_ ? std::nullopt : save_time_; }

  [[nodiscard]] const std::optional<AnnouncedKeys>& get_keys() const { return keys_; }
  [[nodiscard]] const std::string& get_announcement() const { return document_; }
  /// Satellites only. It changes with get_keys(), and is stored so that a restart continues the same streams.
  [[nodiscard]] const StreamPrivateKey& get_ephemeral_key() const { return ephemeral_key_; }
  /// True if the signer of get_keys() is not revoked.
  [[nodiscard]] bool is_valid() const { return version_ > 0; }

 private:
  struct Neighbor {
    std::optional<std::uint64_t> version;  // Unknown until its first update, which version 0.3.0 never sends.
    bool needs_version = false;
  };

  Result<> load_file();
  void save_file();
  Result<> merge_document(const fleet::SignedDocument& document);
  /// Changes nothing unless the document's version is higher. Does not check its signature.
  Result<> apply_document(const fleet::SignedDocument& document, NodeId signer_id);
  void replace_ephemeral_key();

  const std::string path_;
  const Credentials& credentials_;
  FileSystem& file_system_;
  Executor& executor_;
  FleetTransport& transport_;
  FleetErrors& errors_;
  Random random_;

  std::optional<AnnouncedKeys> keys_;
  // A count of publications, above a hash of the keys. A ground node that has lost its state can repeat a count.
  std::uint64_t version_ = 0;
  NodeId signer_id_ = 0;
  std::string document_;  // An encoded SignedDocument.
  StreamPrivateKey ephemeral_key_{};
  PortMap<Neighbor> neighbors_;
  OptionalTime save_time_;  // Set while the file is out of date.
  bool is_saving_ = false;
};

}  // namespace crossflow
