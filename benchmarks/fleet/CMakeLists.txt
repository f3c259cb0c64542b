crossflow_add_benchmarks(fleet crossflow_fleet_agent crossflow_operations crossflow_simulated_credentials crossflow_simulated_disk
                         crossflow_simulated_catalog)
