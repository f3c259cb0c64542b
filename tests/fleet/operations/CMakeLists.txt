crossflow_add_tests(operations crossflow_fleet_agent crossflow_operations crossflow_store_backends
                    crossflow_simulated_credentials crossflow_simulated_disk)
