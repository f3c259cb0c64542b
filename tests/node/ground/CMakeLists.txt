crossflow_add_tests(node_ground crossflow_node_ground crossflow_simulated_credentials crossflow_simulated_catalog)
target_sources(node_ground_tests PRIVATE ../../ground/store/mock_s3_server.cpp)
