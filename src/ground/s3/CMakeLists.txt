find_package(CURL 7.84 REQUIRED)
find_package(pugixml REQUIRED)
crossflow_add_module(s3 crossflow_file_system crossflow_naming crossflow_text CURL::libcurl
                     pugixml::pugixml OpenSSL::Crypto)
