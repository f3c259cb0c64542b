crossflow_add_tests(store crossflow_simulated_catalog)
set_source_files_properties(minio_server.cpp PROPERTIES
                            COMPILE_DEFINITIONS MINIO_PROGRAM="${PROJECT_SOURCE_DIR}/build/minio/bin/minio")
