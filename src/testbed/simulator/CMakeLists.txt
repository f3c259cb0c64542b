crossflow_add_module(simulator crossflow_node_ground crossflow_node_satellite crossflow_run_record crossflow_link_model crossflow_simulated_catalog
                     crossflow_simulated_credentials crossflow_baselines Threads::Threads)
