add_executable(crossflow-flight crossflow_flight.cpp)
target_link_libraries(crossflow-flight PRIVATE crossflow_cli_flight crossflow_satellite_service)

add_executable(crossflow-testbed crossflow_testbed.cpp)
target_link_libraries(crossflow-testbed PRIVATE crossflow_cli_flight crossflow_cli_testbed crossflow_satellite_service
                      crossflow_ground_service crossflow_emulated_network)

add_executable(crossflow crossflow.cpp)
target_link_libraries(crossflow PRIVATE crossflow_cli_flight crossflow_cli_ground crossflow_satellite_service
                      crossflow_ground_service)
add_dependencies(crossflow crossflow-testbed)

file(CREATE_LINK ${PROJECT_SOURCE_DIR}/tools ${PROJECT_BINARY_DIR}/tools SYMBOLIC)
