#include "pages/common/page_assets.hpp"

namespace crossflow {

std::string get_common_style() {
  return
#include "pages/common/style.inc"
      ;
}

std::string get_common_script() {
  return
#include "pages/common/script.inc"
      ;
}

}  // namespace crossflow
