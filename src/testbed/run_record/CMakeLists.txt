find_package(Boost 1.74 REQUIRED)
crossflow_add_module(run_record crossflow_allocation crossflow_scenario crossflow_api Boost::headers nlohmann_json::nlohmann_json)
