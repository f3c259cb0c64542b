#include "base/coding/field_kernel.hpp"

#include <cstdlib>

namespace crossflow {
namespace {

const FieldKernel& select_kernel() {
  const char* portable = std::getenv("CROSSFLOW_PORTABLE");
  if (portable != nullptr && std::string_view(portable) == "1") return get_portable_kernel();
  if (const FieldKernel* kernel = find_gfni_kernel()) return *kernel;
#if defined(__x86_64__)
  // With AVX-512, ISA-L has twice the vector width.
  if (const FieldKernel* kernel = find_avx2_kernel(); kernel && !__builtin_cpu_supports("avx512bw")) return *kernel;
#endif
  return get_portable_kernel();
}

}  // namespace

const FieldKernel& get_default_kernel() {
  static const FieldKernel& kernel = select_kernel();
  return kernel;
}

}  // namespace crossflow
