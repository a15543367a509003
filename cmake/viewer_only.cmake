# The build with VOXCAST_VIEWER_ONLY. It links OpenSSL, Opus and Highway, and uses the headers of
# Boost, fmt and xxHash.
include(cmake/client_core_sources.cmake)
include(src/codec/compile_options.cmake)
include(src/sdk/shared_library.cmake)

set(native_sources
    audio/opus_codec.cpp
    client/native/frame_exchange.cpp
    client/native/viewer.cpp
    core/identity.cpp
    runtime/clock.cpp
    runtime/event_loop.cpp
    runtime/platform.cpp
    runtime/thread_pool.cpp
    runtime/worker_pool.cpp
    security/handshake_library.cpp
    security/handshake_proof.cpp
    security/node_protocol.cpp
    security/openssl.cpp
    security/renewed_certificate.cpp
    security/tls_context.cpp
    transport/client_network.cpp
    transport/datagram/aes_gcm.cpp
    transport/datagram/aes_gcm_ipsec_mb.cpp
    transport/datagram/datagram_endpoint.cpp
    transport/datagram/dtls_acceptor.cpp
    transport/datagram/dtls_connector.cpp
    transport/datagram/dtls_handshake.cpp
    transport/datagram/hello_extensions.cpp
    transport/datagram/srtp_cipher.cpp
    transport/datagram/srtp_session.cpp
    transport/datagram/udp_socket_portable.cpp
    transport/datagram/udp_transport.cpp
    transport/resolver.cpp
    transport/socket_address.cpp
    transport/socket_option.cpp
    transport/stream/cluster_alpn.cpp
    transport/stream/tcp_stream.cpp
    transport/stream/websocket_transport.cpp)
list(TRANSFORM native_sources PREPEND src/)

add_library(voxcast_viewer_core STATIC ${VOXCAST_CLIENT_CORE_SOURCES} ${native_sources})
target_include_directories(voxcast_viewer_core PUBLIC src include)
target_compile_definitions(voxcast_viewer_core PUBLIC FMT_HEADER_ONLY VOXCAST_WITHOUT_IPSEC_MB)
set(codec_sources ${VOXCAST_CLIENT_CORE_SOURCES})
list(FILTER codec_sources INCLUDE REGEX "/src/codec/")
set_source_files_properties(${codec_sources} PROPERTIES COMPILE_OPTIONS "${VOXCAST_CODEC_OPTIONS}")

foreach(header boost/asio.hpp fmt/format.h hwy/highway.h openssl/ssl.h opus.h xxhash.h)
  string(MAKE_C_IDENTIFIER ${header}_DIRECTORY variable)
  find_path(${variable} ${header} PATH_SUFFIXES opus REQUIRED)
  target_include_directories(voxcast_viewer_core SYSTEM PUBLIC ${${variable}})
endforeach()
foreach(library hwy opus ssl crypto)
  find_library(${library}_LIBRARY ${library} REQUIRED)
  target_link_libraries(voxcast_viewer_core PRIVATE ${${library}_LIBRARY})
endforeach()
find_package(Threads REQUIRED)
target_link_libraries(voxcast_viewer_core PRIVATE Threads::Threads)
if(WIN32)
  target_compile_definitions(voxcast_viewer_core PUBLIC _WIN32_WINNT=0x0A00 WIN32_LEAN_AND_MEAN NOGDI)
  target_link_libraries(voxcast_viewer_core PRIVATE bcrypt crypt32 mswsock ssp winmm ws2_32)
endif()

add_library(voxcast_viewer_api OBJECT src/sdk/api_errors.cpp src/sdk/viewer_api.cpp)
target_link_libraries(voxcast_viewer_api PUBLIC voxcast_viewer_core)
target_compile_definitions(voxcast_viewer_api PRIVATE VOXCAST_BUILDING_LIBRARY)
voxcast_add_shared_library(voxcast_viewer)
target_link_libraries(voxcast_viewer_shared PRIVATE voxcast_viewer_api)
target_link_options(voxcast_viewer_shared PRIVATE LINKER:--no-undefined)
voxcast_install_sdk()

if(VOXCAST_BUILD_TESTS)
  include(tests/portability/viewer_probe.cmake)
  add_executable(decode_fixture tests/portability/decode_fixture.cpp src/formats/vxc_records.cpp)
  target_include_directories(decode_fixture PRIVATE tests)
  target_compile_definitions(decode_fixture PRIVATE XXH_INLINE_ALL)
  target_link_libraries(decode_fixture PRIVATE voxcast_viewer_core)
endif()
