// Encoding and decoding speed of each kernel, in cache, as bits of a 64-symbol generation a second.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cstring>

#include "base/coding/decoder.hpp"
#include "base/coding/encoder.hpp"
#include "base/core/random.hpp"

namespace crossflow {
namespace {

/// 64 aligned symbols with random contents.
struct Generation {
  struct alignas(kCodingVectorBytes) Vector {
    std::array<std::uint8_t, kCodingVectorBytes> bytes;
    bool operator==(const Vector&) const = default;
  };

  explicit Generation(std::size_t symbol_bytes) : vectors(kMaxCodedSymbols * symbol_bytes / kCodingVectorBytes) {
    Random random(1);
    for (Vector& vector : vectors)
      std::ranges::generate(vector.bytes, [&] { return static_cast<std::uint8_t>(random()); });
    for (std::size_t index = 0; index < symbols.size(); ++index) {
      symbols[index] = reinterpret_cast<std::uint8_t*>(vectors.data()) + index * symbol_bytes;
    }
  }

  std::vector<Vector> vectors;
  std::array<std::uint8_t*, kMaxCodedSymbols> symbols{};
};

void report_rate(benchmark::State& state) {
  state.counters["bits"] = {8.0 * kMaxCodedSymbols * static_cast<double>(state.range(0)),
                            benchmark::Counter::kIsIterationInvariantRate};
}

void measure_encoding(benchmark::State& state, const FieldKernel* kernel) {
  if (kernel == nullptr) return state.SkipWithError("the processor lacks this kernel");
  const auto symbol_bytes = static_cast<std::size_t>(state.range(0));
  const Generation originals(symbol_bytes);
  Generation mixtures(symbol_bytes);
  const auto outputs = std::span(mixtures.symbols).first(static_cast<std::size_t>(state.range(1)));
  for (std::uint64_t seed = 0; state.KeepRunning(); ++seed)
    encode_mixtures(seed, 0, originals.symbols, outputs, symbol_bytes, *kernel);
  report_rate(state);
}

/// The mixtures replace the first originals. The time includes copying them into their slots.
void measure_decoding(benchmark::State& state, const FieldKernel* kernel) {
  if (kernel == nullptr) return state.SkipWithError("the processor lacks this kernel");
  const auto symbol_bytes = static_cast<std::size_t>(state.range(0));
  const auto mixture_count = static_cast<std::size_t>(state.range(1));
  const Generation originals(symbol_bytes);
  Generation mixtures(symbol_bytes);
  Generation received(symbol_bytes);
  encode_mixtures(/*seed=*/1, 0, originals.symbols, mixtures.symbols, symbol_bytes, *kernel);
  while (state.KeepRunning()) {
    Decoder decoder(kMaxCodedSymbols, *kernel);
    for (std::size_t index = mixture_count; index < kMaxCodedSymbols; ++index) decoder.add_original(index);
    for (std::size_t row = 0; row < mixture_count; ++row) {
      const std::size_t slot = decoder.add_mixture(make_coefficients(/*seed=*/1, row, kMaxCodedSymbols)).value();
      std::memcpy(received.symbols[slot], mixtures.symbols[row], symbol_bytes);
    }
    decoder.solve_symbols(received.symbols, symbol_bytes);
  }
  if (received.vectors != originals.vectors) state.SkipWithError("the decoded generation differs from the original");
  report_rate(state);
}

void configure_sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"symbol_bytes", "mixtures"})->ArgsProduct({{1408, 8896}, {1, 3, 6, 64}});
}
BENCHMARK_CAPTURE(measure_encoding, gfni, find_gfni_kernel())->Apply(configure_sizes);
BENCHMARK_CAPTURE(measure_encoding, avx2, find_avx2_kernel())->Apply(configure_sizes);
BENCHMARK_CAPTURE(measure_encoding, isal, &get_portable_kernel())->Apply(configure_sizes);
BENCHMARK_CAPTURE(measure_decoding, gfni, find_gfni_kernel())->Apply(configure_sizes);
BENCHMARK_CAPTURE(measure_decoding, avx2, find_avx2_kernel())->Apply(configure_sizes);
BENCHMARK_CAPTURE(measure_decoding, isal, &get_portable_kernel())->Apply(configure_sizes);

}  // namespace
}  // namespace crossflow
