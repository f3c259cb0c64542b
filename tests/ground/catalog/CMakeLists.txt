crossflow_add_tests(catalog crossflow_fault_trials)
target_sources(catalog_tests PRIVATE ../store/mock_s3_server.cpp)
