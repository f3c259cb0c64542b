#include "fleet/pages/common/page_assets.hpp"

namespace crossflow {

std::string get_common_style() {
  return
#include "fleet/pages/common/style.inc"
      ;
}

std::string get_common_script() {
  return
#include "fleet/pages/common/script.inc"
      ;
}

}  // namespace crossflow
