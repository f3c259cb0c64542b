add_executable(s3_latency_proxy s3_latency_proxy.cpp)
target_link_libraries(s3_latency_proxy PRIVATE crossflow_base)
add_library(slow_syncs MODULE slow_syncs.cpp)
add_library(sparse_writes MODULE sparse_writes.cpp)
