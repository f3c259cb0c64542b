crossflow_add_module(node_common crossflow_control crossflow_fleet_agent crossflow_forwarding crossflow_link
                     crossflow_transfer_source)
