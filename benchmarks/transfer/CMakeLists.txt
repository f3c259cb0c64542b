crossflow_add_benchmarks(transfer crossflow_transfer crossflow_simulator GTest::gtest)
target_sources(transfer_benchmarks PRIVATE ${PROJECT_SOURCE_DIR}/tests/transfer/transfer_network.cpp)
