voxcast_add_module(
  loadtest
  PUBLIC voxcast_scenario voxcast_operator Boost::headers
  PRIVATE voxcast_formats voxcast_backbone voxcast_encoder voxcast_rig voxcast_security voxcast_transport
          fmt::fmt OpenSSL::Crypto PkgConfig::xxhash
          spdlog::spdlog TBB::tbb)
target_compile_definitions(
  voxcast_loadtest
  PRIVATE VOXCAST_FAKETIME_LIBRARY="/usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/faketime/libfaketimeMT.so.1")
