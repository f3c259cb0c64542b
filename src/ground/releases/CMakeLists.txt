crossflow_add_module(releases crossflow_rollback_detection crossflow_crypto crossflow_text
                     nlohmann_json::nlohmann_json acl)
