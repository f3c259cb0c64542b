// libFuzzer's entry points. `crossflow_fuzzer --target=NAME [libFuzzer options]` runs one target, and
// `crossflow_fuzzer --write-seeds=DIRECTORY` writes the seeds of every target to DIRECTORY/NAME.
#include <filesystem>

#include "base/text/text_file.hpp"
#include "tests/fuzz/targets/fuzz_target.hpp"

using namespace crossflow;

namespace {

FuzzTarget selected_target;

void write_seeds(const std::filesystem::path& directory) {
  for (const FuzzTarget& target : make_fuzz_targets()) {
    std::filesystem::create_directories(directory / target.name);
    for (std::size_t index = 0; const Bytes& seed : target.seeds) {
      require_value(write_text_file(directory / target.name / fmt::format("seed-{}", index++), as_string_view(seed)));
    }
  }
}

}  // namespace

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::string_view option = *argument_count > 1 ? (*arguments)[1] : "";
  if (option.starts_with("--write-seeds=")) {
    write_seeds(option.substr(option.find('=') + 1));
    std::exit(0);
  }
  for (FuzzTarget& target : make_fuzz_targets()) {
    if (option != "--target=" + target.name) continue;
    selected_target = std::move(target);
    return 0;
  }
  fmt::print(stderr, "the first argument is \"{}\"; expected --target=NAME or --write-seeds=DIRECTORY\n", option);
  std::exit(2);
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target.run_input({data, size});
  return 0;
}

/// A quarter of the mutations keep the framing valid, which libFuzzer's own rarely do.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                               unsigned seed) {
  Random random(seed);
  if (random.draw_below(4) != 0) return LLVMFuzzerMutate(data, size, max_size);
  const Bytes input = selected_target.mutate_input({data, size}, random);
  return std::copy_n(input.begin(), std::min(input.size(), max_size), data) - data;
}
