find_package(SQLite3 REQUIRED)
find_package(CURL 7.75 REQUIRED)
find_package(pugixml REQUIRED)

crossflow_add_module(storage crossflow_crypto SQLite::SQLite3 CURL::libcurl pugixml::pugixml
                     nlohmann_json::nlohmann_json OpenSSL::Crypto Threads::Threads)
