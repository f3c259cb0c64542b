crossflow_add_module(cli_ground crossflow_cli_common crossflow_contact_plan crossflow_inventory crossflow_operations
                     crossflow_pages_operations crossflow_publishing crossflow_ground_service)
