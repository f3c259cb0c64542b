find_package(CURL 7.84 REQUIRED)
find_package(pugixml REQUIRED)
crossflow_add_module(storage_s3 crossflow_storage_file_system crossflow_storage_naming crossflow_text CURL::libcurl
                     pugixml::pugixml OpenSSL::Crypto)
