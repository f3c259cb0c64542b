crossflow_add_module(daemon_process crossflow_daemon_configuration crossflow_daemon_http crossflow_commands
                     crossflow_telemetry crossflow_satellite_ids)
set_source_files_properties(software_supervisor.cpp metrics.cpp PROPERTIES COMPILE_DEFINITIONS CROSSFLOW_VERSION="${PROJECT_VERSION}")
