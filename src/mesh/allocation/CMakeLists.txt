crossflow_add_module(allocation crossflow_bargaining)
target_compile_options(crossflow_allocation PRIVATE -ffp-contract=off)  # As in src/mesh/bargaining.
