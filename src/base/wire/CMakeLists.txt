crossflow_add_module(wire crossflow_base protobuf::libprotobuf-lite)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # Each packet counts the bits of several row masks. Without the instruction, each count is a library call.
  target_compile_options(crossflow_wire PUBLIC -mpopcnt)
endif()
