crossflow_add_module(emulator crossflow_report crossflow_client crossflow_authority crossflow_emulated_network
                     crossflow_node_satellite crossflow_store_backends)
