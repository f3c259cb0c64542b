crossflow_add_tests(operations crossflow_fleet_agent crossflow_operations crossflow_simulated_catalog
                    crossflow_simulated_credentials crossflow_simulated_disk)
