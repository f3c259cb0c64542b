// A ground node's files of commands and of the contents of uploads.
#pragma once

#include <set>

#include "base/content_reader.hpp"
#include "commands/signed_command.hpp"
#include "storage/file_system/file_system.hpp"

namespace crossflow {

/// The values are stored.
enum class CommandState : std::uint8_t { Waiting, Running, Succeeded, Failed, Expired, Withdrawn };

/// Returns the stable name that the API uses.
std::string_view to_string(CommandState state);
constexpr bool is_final(CommandState state) { return state >= CommandState::Succeeded; }

struct CommandRecord {
  VerifiedCommand command;
  std::string document;  ///< Empty once the state is final.
  std::uint64_t sequence = 0;
  CommandState state = CommandState::Waiting;
  commands::Outcome outcome;
  std::string reply;  ///< The encoded commands::Reply with the satellite's signature, if there is one.
  WallTime finished_time;
  std::uint64_t uploaded_bytes = 0;  ///< The offset of the latest chunk request. Not stored.
};

/// Blocking and thread-safe, except that calls for one command must not overlap.
class CommandStore {
 public:
  CommandStore(FileSystem& file_system, const std::string& state_directory);

  /// Returns the records in the order of their sequence numbers. A record that is not final is verified again.
  [[nodiscard]] std::vector<CommandRecord> load_records(const SignatureVerifier& verifier,
                                                        const ErrorListener& on_error) const;
  /// Stores all of `records` durably, or none. Fails with NotFound if the contents of an upload are missing.
  Result<> add_records(std::span<const CommandRecord> records) const;
  Result<> store_record(const CommandRecord& record) const;
  Result<> remove_record(std::uint64_t command_id) const;

  /// Stores `contents` durably under their SHA-256. `nonce` must differ between concurrent calls.
  Result<Digest> add_contents(ContentReader& contents, std::uint64_t nonce) const;
  [[nodiscard]] Result<Bytes> read_chunk(const commands::UploadFile& upload, std::uint64_t offset) const;
  Result<> remove_contents(const std::string& sha256) const;
  /// Call it only while no add_contents() runs.
  void remove_other_contents(const std::multiset<std::string>& kept_hashes) const;

 private:
  [[nodiscard]] std::string get_record_path(std::uint64_t command_id) const;
  [[nodiscard]] std::string get_contents_path(std::string_view sha256) const;

  FileSystem& file_system_;
  std::string record_directory_;
  std::string contents_directory_;
};

}  // namespace crossflow
