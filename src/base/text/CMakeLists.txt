find_library(CSV_LIBRARY csv REQUIRED)
crossflow_add_module(text crossflow_base PkgConfig::tomlplusplus ${CSV_LIBRARY})
