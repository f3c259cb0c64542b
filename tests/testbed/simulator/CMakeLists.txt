crossflow_add_tests(simulator crossflow_fault_trials)
set_source_files_properties(split_merge_test.cpp PROPERTIES
                            COMPILE_DEFINITIONS SCENARIO_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/scenarios")
