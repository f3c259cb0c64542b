// The lookup tables of the field kernels that multiply with a byte shuffle.
#pragma once

#include <array>
#include <cstdint>

namespace crossflow {

/// The products of one coefficient with each low nibble and each high nibble, as ISA-L lays them out.
using ProductTable = std::array<std::uint8_t, 32>;

/// By coefficient. Copying from these is several times faster than ec_init_tables().
const std::array<ProductTable, 256>& get_product_tables();

}  // namespace crossflow
