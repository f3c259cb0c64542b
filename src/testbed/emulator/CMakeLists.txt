crossflow_add_module(emulator crossflow_report crossflow_client crossflow_authority crossflow_emulated_network
                     crossflow_node_satellite crossflow_catalog)

set(slow_io_path ${PROJECT_BINARY_DIR}/src/testbed/slow_io/libcrossflow_slow_io.so)
add_dependencies(crossflow_emulator crossflow_slow_io)
set_source_files_properties(speed_limiter.cpp PROPERTIES OBJECT_DEPENDS ${slow_io_path}
                            COMPILE_DEFINITIONS CROSSFLOW_SLOW_IO_PATH="${slow_io_path}")
