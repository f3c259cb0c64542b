crossflow_add_module(wire crossflow_base protobuf::libprotobuf-lite)
