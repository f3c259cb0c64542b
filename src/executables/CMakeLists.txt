add_executable(crossflow-flight crossflow_flight.cpp)
target_link_libraries(crossflow-flight PRIVATE crossflow_cli_flight crossflow_daemon_satellite)

add_executable(crossflow crossflow.cpp)
target_link_libraries(crossflow PRIVATE crossflow_cli_flight crossflow_cli_ground crossflow_cli_testbed
                      crossflow_daemon_satellite crossflow_daemon_ground crossflow_emulated_network)

file(CREATE_LINK ${PROJECT_SOURCE_DIR}/tools ${PROJECT_BINARY_DIR}/tools SYMBOLIC)
