file(GLOB sources CONFIGURE_DEPENDS targets/*.cpp)
add_library(fuzz_targets OBJECT ${sources} ../ground/store/mock_s3_server.cpp)
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fuzz_targets PUBLIC crossflow_authority crossflow_satellite_service crossflow_operations
                      crossflow_contact_plan crossflow_delivery crossflow_emulated_network crossflow_simulator)
# See targets/file_targets.cpp: a generated host name must never reach a DNS server.
target_link_options(fuzz_targets PUBLIC LINKER:--wrap=getaddrinfo)

crossflow_add_tests(fuzz fuzz_targets)

# Every build compiles the entry points. Only the fuzz preset has the instrumentation that libFuzzer needs.
add_library(fuzz_driver OBJECT driver/libfuzzer_driver.cpp)
target_link_libraries(fuzz_driver PUBLIC fuzz_targets)
if(CMAKE_CXX_FLAGS_RELEASE MATCHES fuzzer-no-link)
  add_executable(crossflow_fuzzer)
  target_link_libraries(crossflow_fuzzer PRIVATE fuzz_driver fuzz_targets)
  target_link_options(crossflow_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
