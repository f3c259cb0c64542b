crossflow_add_module(daemon_ground crossflow_daemon_satellite crossflow_node_ground crossflow_operations
                     crossflow_releases)
