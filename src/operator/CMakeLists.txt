set(openapi_path ${PROJECT_SOURCE_DIR}/docs/openapi.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${openapi_path})
file(READ ${openapi_path} openapi_document)
configure_file(api/openapi_document.h.in include/operator/api/openapi_document.h @ONLY)

voxcast_add_module(operator PUBLIC voxcast_node PRIVATE fmt::fmt spdlog::spdlog OpenSSL::Crypto)
target_include_directories(voxcast_operator SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include)
