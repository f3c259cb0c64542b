add_library(transfer_network STATIC transfer_network.cpp)
target_include_directories(transfer_network PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(transfer_network PUBLIC crossflow_simulator GTest::gtest)
