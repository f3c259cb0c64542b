crossflow_add_module(cli_testbed crossflow_cli_common crossflow_emulator crossflow_fault_trials crossflow_fleet_trials
                     crossflow_report)
