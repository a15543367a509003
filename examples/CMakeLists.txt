# Builds as part of Voxcast, or alone against an installed SDK:
#   cmake -S examples -B build/examples -DCMAKE_PREFIX_PATH=PREFIX
cmake_minimum_required(VERSION 3.25)
project(voxcast_examples LANGUAGES C)

if(PROJECT_IS_TOP_LEVEL)
  find_package(voxcast REQUIRED)
  add_executable(example_viewer_static viewer.c)
  target_link_libraries(example_viewer_static PRIVATE voxcast::voxcast_static)
endif()

add_executable(example_viewer viewer.c)
target_link_libraries(example_viewer PRIVATE voxcast::voxcast_viewer)

add_executable(example_rig rig.c)
target_link_libraries(example_rig PRIVATE voxcast::voxcast m)

find_package(glfw3 QUIET)
set(OpenGL_GL_PREFERENCE GLVND)
find_package(OpenGL QUIET)
if(glfw3_FOUND AND OpenGL_FOUND)
  add_executable(example_opengl_viewer opengl_viewer.c)
  target_link_libraries(example_opengl_viewer PRIVATE voxcast::voxcast_viewer glfw OpenGL::GL)
else()
  message(STATUS "Skipping example_opengl_viewer, which needs GLFW and OpenGL (libglfw3-dev)")
endif()
