find_path(LEMON_INCLUDE_DIRECTORY lemon/network_simplex.h REQUIRED)
crossflow_add_module(allocation crossflow_bargaining)
target_include_directories(crossflow_allocation SYSTEM PRIVATE ${LEMON_INCLUDE_DIRECTORY})
target_compile_definitions(crossflow_allocation PRIVATE LEMON_ONLY_TEMPLATES)
target_compile_options(crossflow_allocation PRIVATE -ffp-contract=off)  # As in src/mesh/bargaining.
