find_package(PNG REQUIRED)
pkg_check_modules(turbojpeg REQUIRED IMPORTED_TARGET libturbojpeg)
voxcast_add_module(formats PUBLIC voxcast_codec
                   PRIVATE voxcast_runtime PNG::PNG PkgConfig::xxhash fmt::fmt TBB::tbb
                           PkgConfig::hwy_contrib PkgConfig::turbojpeg
                   TEST voxcast_runtime PkgConfig::turbojpeg)
