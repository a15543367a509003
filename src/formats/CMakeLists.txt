find_package(JPEG REQUIRED)
find_package(PNG REQUIRED)
pkg_check_modules(turbojpeg REQUIRED IMPORTED_TARGET libturbojpeg)
voxcast_add_module(formats PUBLIC voxcast_codec
                   PRIVATE voxcast_runtime PNG::PNG PkgConfig::xxhash fmt::fmt TBB::tbb
                           PkgConfig::hwy_contrib JPEG::JPEG
                   TEST voxcast_runtime PkgConfig::turbojpeg)
if(VOXCAST_BUILD_TESTS)
  add_library(decode_variants MODULE ${PROJECT_SOURCE_DIR}/tests/promises/decode_variants.cpp)
  target_link_libraries(decode_variants PRIVATE voxcast_formats)
endif()
