crossflow_add_tests(store crossflow_catalog crossflow_rollback_detection crossflow_simulated_disk)
set_source_files_properties(minio_server.cpp PROPERTIES
                            COMPILE_DEFINITIONS MINIO_PROGRAM="${PROJECT_SOURCE_DIR}/build/minio/bin/minio")
# Lets read_back_interval_test.cpp advance std::chrono::system_clock.
target_link_options(store_tests PRIVATE LINKER:--wrap=_ZNSt6chrono3_V212system_clock3nowEv)
