crossflow_add_module(operations crossflow_authority crossflow_client crossflow_commands crossflow_database crossflow_store
                     crossflow_telemetry)
