find_package(Eigen3 REQUIRED NO_MODULE)
crossflow_add_module(prices crossflow_node_common)
target_link_libraries(crossflow_prices PRIVATE Eigen3::Eigen)
