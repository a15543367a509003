# Cross-compiles to arm64 Android 10 with the NDK, r27 or later. UNTESTED: no NDK has ever run it.
if(NOT EXISTS "$ENV{ANDROID_NDK_ROOT}/build/cmake/android.toolchain.cmake")
  message(FATAL_ERROR "ANDROID_NDK_ROOT \"$ENV{ANDROID_NDK_ROOT}\" is not an NDK directory")
endif()
set(ANDROID_ABI arm64-v8a)
set(ANDROID_PLATFORM 29)
set(ANDROID_STL c++_static)
set(ANDROID_SUPPORT_FLEXIBLE_PAGE_SIZES ON)
include("$ENV{ANDROID_NDK_ROOT}/build/cmake/android.toolchain.cmake")
