voxcast_add_module(codec PUBLIC voxcast_core PRIVATE PkgConfig::hwy Boost::headers
                   TEST voxcast_formats voxcast_runtime PkgConfig::hwy PkgConfig::xxhash)
include(compile_options.cmake)
target_compile_options(voxcast_codec PRIVATE ${VOXCAST_CODEC_OPTIONS})
if(TARGET codec_test)
  # See tests/codec/allocation_counter.cpp.
  target_link_options(codec_test PRIVATE LINKER:--wrap=_Znwm,--wrap=_ZnwmSt11align_val_t)
endif()
