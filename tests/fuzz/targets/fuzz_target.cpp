#include "tests/fuzz/targets/fuzz_target.hpp"

namespace crossflow {

Bytes FuzzTarget::mutate_input(ByteView input, Random& random) const {
  const std::size_t edit_count = 1 + random.draw_below(3);
  const Bytes script = generate_content(random(), edit_count * MessageMutator::kEditBytes);
  Bytes mutated = to_bytes(input);
  if (is_edit_script) {
    mutated.insert(mutated.begin(), script.begin(), script.end());
  } else {
    MessageMutator(script, /*max_skip_count=*/0).mutate_message(mutated);
  }
  return mutated;
}

FuzzTarget make_text_target(std::string name, const std::vector<std::string>& seeds,
                            bool (*run_text)(std::string_view)) {
  FuzzTarget target{std::move(name), {}, [run_text](ByteView input) { return run_text(as_string_view(input)); }};
  for (const std::string& seed : seeds) target.seeds.push_back(to_bytes(as_byte_view(seed)));
  return target;
}

FuzzTarget make_script_target(std::string name, unsigned max_skip_count,
                              const std::function<bool(MessageMutator&)>& run_script) {
  FuzzTarget target{.name = std::move(name), .is_edit_script = true};
  for (const std::size_t edit_count : {0, 4, 16, 64, 256}) {
    target.seeds.push_back(generate_content(edit_count, edit_count * MessageMutator::kEditBytes));
  }
  target.run_input = [=](ByteView script) {
    MessageMutator mutator(script, max_skip_count);
    const bool is_accepted = run_script(mutator);
    // The workload has enough messages for the first edit of any script.
    CROSSFLOW_CHECK(!script.empty() || mutator.get_skipped_count() > max_skip_count);
    return is_accepted;
  };
  return target;
}

void mutate_tree(FileSystem& file_system, const std::string& path, MessageMutator& mutator) {
  const Result<std::vector<std::string>> names = file_system.list_directory(path);
  if (!names) {
    Result<Bytes> contents = read_whole_file(file_system, path);
    if (!contents) return;
    mutator.mutate_message(*contents);
    std::ignore = replace_file(file_system, path, *contents);
    return;
  }
  for (const std::string& name : *names) {
    mutate_tree(file_system, path + "/" + name, mutator);
    std::string new_name = name;
    mutator.mutate_text(new_name);
    if (new_name != name && validate_file_name(new_name) && new_name.find('/') == std::string::npos) {
      std::ignore = file_system.rename_path(path + "/" + name, path + "/" + new_name);
    }
  }
}

FuzzTargets make_fuzz_targets() {
  FuzzTargets targets;
  add_message_targets(targets);
  add_crypto_targets(targets);
  add_data_packet_target(targets);
  add_file_targets(targets);
  add_api_targets(targets);
  add_store_targets(targets);
  add_stream_target(targets);
  add_stream_key_targets(targets);
  add_operations_targets(targets);
  add_peer_targets(targets);
  return targets;
}

}  // namespace crossflow
