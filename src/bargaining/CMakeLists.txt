find_package(Eigen3 REQUIRED NO_MODULE)
crossflow_add_module(bargaining crossflow_base)
target_link_libraries(crossflow_bargaining PRIVATE Eigen3::Eigen)
