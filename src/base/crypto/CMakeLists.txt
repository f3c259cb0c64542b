crossflow_add_module(crypto crossflow_base OpenSSL::SSL OpenSSL::Crypto)

find_library(GCRYPT_LIBRARY gcrypt REQUIRED)
target_link_libraries(crossflow_crypto PRIVATE ${GCRYPT_LIBRARY})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(crossflow_crypto PRIVATE ${IPSEC_MB_LIBRARY})
endif()
