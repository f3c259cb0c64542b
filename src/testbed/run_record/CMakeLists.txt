find_package(Boost 1.74 REQUIRED)
crossflow_add_module(run_record crossflow_allocation crossflow_scenario crossflow_api crossflow_transfer_ground
                     Boost::headers nlohmann_json::nlohmann_json)
