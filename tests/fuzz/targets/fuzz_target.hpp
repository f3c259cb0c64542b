// The fuzz targets (docs/testbed.md). libFuzzer and a seeded regression test run the same ones.
#pragma once

#include <functional>

#include "tests/fuzz/targets/message_mutator.hpp"
#include "tests/support/storage_support.hpp"

namespace crossflow {

struct FuzzTarget {
  std::string name;
  std::vector<Bytes> seeds;
  /// Returns whether the input was accepted. Aborts if an invariant is violated.
  std::function<bool(ByteView)> run_input;
  /// The input is a script for a MessageMutator. Of the seeds, only the empty script must be accepted.
  bool is_edit_script = false;

  [[nodiscard]] Bytes mutate_input(ByteView input, Random& random) const;
};

using FuzzTargets = std::vector<FuzzTarget>;

FuzzTarget make_text_target(std::string name, const std::vector<std::string>& seeds,
                            bool (*run_text)(std::string_view));
FuzzTarget make_script_target(std::string name, unsigned max_skip_count,
                              const std::function<bool(MessageMutator&)>& run_script);

/// Passes the contents and the name of each file under `path` to `mutator`.
void mutate_tree(FileSystem& file_system, const std::string& path, MessageMutator& mutator);

void add_message_targets(FuzzTargets& targets);
void add_crypto_targets(FuzzTargets& targets);
void add_data_packet_target(FuzzTargets& targets);
void add_file_targets(FuzzTargets& targets);
void add_api_targets(FuzzTargets& targets);
void add_store_targets(FuzzTargets& targets);
void add_stream_target(FuzzTargets& targets);
void add_stream_key_targets(FuzzTargets& targets);
void add_operations_targets(FuzzTargets& targets);
void add_peer_targets(FuzzTargets& targets);

FuzzTargets make_fuzz_targets();

}  // namespace crossflow
