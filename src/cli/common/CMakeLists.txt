crossflow_add_module(cli_common crossflow_base)
set_source_files_properties(command_line.cpp PROPERTIES COMPILE_DEFINITIONS CROSSFLOW_VERSION="${PROJECT_VERSION}")
# No command is on a critical path, and optimizing CLI11 dominates the compile time of the files that include it.
target_compile_options(crossflow_cli_common PUBLIC -Og)
