crossflow_add_module(bargaining crossflow_base)
# Coordinators must compute equal rounds on processors with and without fused multiply-add.
target_compile_options(crossflow_bargaining PRIVATE -ffp-contract=off)
