# libsrtp2 is the oracle for the tests of SrtpCipher.
pkg_check_modules(srtp REQUIRED IMPORTED_TARGET libsrtp2)
voxcast_add_module(transport PUBLIC voxcast_runtime voxcast_security
                   PRIVATE Boost::headers OpenSSL::SSL fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog
                   TEST PkgConfig::srtp)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(voxcast_transport PRIVATE ${IPSEC_MB_LIBRARY})
endif()
# Only cmake/viewer_only.cmake compiles it.
set_source_files_properties(datagram/udp_socket_portable.cpp PROPERTIES HEADER_FILE_ONLY ON)
