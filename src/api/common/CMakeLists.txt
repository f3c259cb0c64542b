find_package(Boost 1.74 REQUIRED)
crossflow_add_module(api crossflow_base crossflow_crypto crossflow_file_system crossflow_transfer_source Boost::headers nlohmann_json::nlohmann_json)
