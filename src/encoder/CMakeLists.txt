voxcast_add_module(encoder PUBLIC voxcast_backbone voxcast_rig voxcast_fusion
                   PRIVATE Boost::headers voxcast_runtime TEST voxcast_relay voxcast_scenario)
if(NOT VOXCAST_SANITIZERS)
  set(tcmalloc_library /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libtcmalloc_minimal.so.4)
endif()
set_source_files_properties(heap_reserve.cpp PROPERTIES COMPILE_DEFINITIONS
                            VOXCAST_TCMALLOC_LIBRARY="${tcmalloc_library}")
