crossflow_add_module(ground_service crossflow_satellite_service crossflow_node_ground crossflow_operations
                     crossflow_queries crossflow_store_format_2)
