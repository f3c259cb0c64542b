file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(crossflow ${sources})
set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS CROSSFLOW_VERSION="${PROJECT_VERSION}")
# Nothing here is on a critical path, and optimizing CLI11 dominates the compile time of these files.
target_compile_options(crossflow PRIVATE -Og)
target_link_libraries(crossflow PRIVATE
  crossflow_base
  # Client.
  crossflow_client
  crossflow_daemon
  crossflow_emulated_network

  # Operations.
  crossflow_releases
  crossflow_contact_plan
  crossflow_crypto

  # Testbed.
  crossflow_emulator
  crossflow_simulator
  crossflow_fault_trials
  crossflow_report

)

file(CREATE_LINK ${PROJECT_SOURCE_DIR}/tools ${PROJECT_BINARY_DIR}/tools SYMBOLIC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/tools/scenario_generator DESTINATION share/crossflow/tools
        PATTERN __pycache__ EXCLUDE)
