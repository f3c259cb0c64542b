find_package(CURL 7.82 REQUIRED)
crossflow_add_module(api crossflow_base crossflow_transfer_source CURL::libcurl nlohmann_json::nlohmann_json)
