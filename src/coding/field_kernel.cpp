#include "coding/field_kernel.hpp"

#include <cstdlib>

namespace crossflow {
namespace {

const FieldKernel& select_kernel() {
  const char* portable = std::getenv("CROSSFLOW_PORTABLE");
  const bool is_portable_requested = portable != nullptr && std::string_view(portable) == "1";
  const FieldKernel* gfni_kernel = is_portable_requested ? nullptr : find_gfni_kernel();
  return gfni_kernel != nullptr ? *gfni_kernel : get_portable_kernel();
}

}  // namespace

const FieldKernel& get_default_kernel() {
  static const FieldKernel& kernel = select_kernel();
  return kernel;
}

}  // namespace crossflow
