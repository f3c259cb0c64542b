find_package(Boost REQUIRED)
crossflow_add_module(fleet crossflow_crypto crossflow_storage Boost::headers)
