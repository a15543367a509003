/* Draws a show in a window, with one instanced quad for each point. Unlike GL_POINTS, this carries
 * over to Direct3D, which has no point size. With IMAGE.ppm, it saves the 60th frame and exits.
 *
 *   example_opengl_viewer HOST:PORT "$(cat ca.crt)" "$(cat demo.ticket)" [IMAGE.ppm] */
#include <stdio.h>
#include <stdlib.h>

#define GL_GLEXT_PROTOTYPES
#define GLFW_INCLUDE_GLCOREARB
#include <GLFW/glfw3.h>
#include <voxcast/voxcast.h>

enum { SAVED_FRAME_NUMBER = 60 };

/* The camera is in the audience and looks along -z. Its focal length is in half image heights. A
 * quad is 2.05 edges of the point's cube wide, which closes the surface where a point is missing.
 */
static const char vertex_shader[] =
    "#version 330 core\n"
    "layout(location = 0) in vec3 center;\n"
    "layout(location = 1) in vec4 color_and_size_log2;\n"
    "uniform float voxel_size, aspect_ratio;\n"
    "flat out vec3 color;\n"
    "const vec3 camera_position = vec3(0, 1, 3.5);\n"
    "const float focal_length = 2.5, near_distance = 0.1;\n"
    "void main() {\n"
    "  float width = 2.05 * voxel_size * exp2(color_and_size_log2.w);\n"
    "  vec2 corner = vec2(gl_VertexID & 1, gl_VertexID >> 1) - 0.5;\n"
    "  vec3 view = center - camera_position + vec3(width * corner, 0);\n"
    "  gl_Position = vec4(focal_length * view.xy / vec2(aspect_ratio, 1),\n"
    "                     -view.z - 2 * near_distance, -view.z);\n"
    "  color = color_and_size_log2.rgb / 255;\n"
    "}\n";

static const char fragment_shader[] =
    "#version 330 core\n"
    "flat in vec3 color;\n"
    "out vec4 pixel;\n"
    "void main() { pixel = vec4(color, 1); }\n";

static _Noreturn void exit_with_error(const char* operation, const char* reason) {
  fprintf(stderr, "%s: %s\n", operation, reason);
  exit(1);
}

static GLFWwindow* create_window(void) {
  GLFWwindow* window = NULL;
  if (glfwInit()) {
    glfwWindowHint(GLFW_CONTEXT_VERSION_MAJOR, 3);
    glfwWindowHint(GLFW_CONTEXT_VERSION_MINOR, 3);
    glfwWindowHint(GLFW_OPENGL_PROFILE, GLFW_OPENGL_CORE_PROFILE);
    window = glfwCreateWindow(800, 600, "Voxcast", NULL, NULL);
  }
  if (!window) {
    const char* reason = "";
    glfwGetError(&reason);
    exit_with_error("cannot create a window", reason);
  }
  glfwMakeContextCurrent(window);
  glfwSwapInterval(1);
  return window;
}

static void attach_shader(GLuint program, GLenum type, const char* source) {
  const GLuint shader = glCreateShader(type);
  glShaderSource(shader, 1, &source, NULL);
  glCompileShader(shader);
  glAttachShader(program, shader);
}

/* Returns the program, which stays in use, with its vertex buffer bound. */
static GLuint create_pipeline(void) {
  const GLuint program = glCreateProgram();
  attach_shader(program, GL_VERTEX_SHADER, vertex_shader);
  attach_shader(program, GL_FRAGMENT_SHADER, fragment_shader);
  glLinkProgram(program);
  glUseProgram(program);
  if (glGetError() != GL_NO_ERROR) {
    char reason[1024] = "";
    glGetProgramInfoLog(program, sizeof(reason), NULL, reason);
    exit_with_error("cannot link the shaders", reason);
  }
  GLuint vertex_array, vertex_buffer;
  glGenVertexArrays(1, &vertex_array);
  glBindVertexArray(vertex_array);
  glGenBuffers(1, &vertex_buffer);
  glBindBuffer(GL_ARRAY_BUFFER, vertex_buffer);
  glVertexAttribPointer(0, 3, GL_FLOAT, GL_FALSE, sizeof(voxcast_point), NULL);
  glVertexAttribPointer(1, 4, GL_UNSIGNED_BYTE, GL_FALSE, sizeof(voxcast_point),
                        (const void*)offsetof(voxcast_point, red));
  for (GLuint attribute = 0; attribute < 2; ++attribute) {
    glEnableVertexAttribArray(attribute);
    glVertexAttribDivisor(attribute, 1); /* One point for each instance. */
  }
  glEnable(GL_DEPTH_TEST);
  return program;
}

static void save_image(const char* path, int width, int height) {
  FILE* const file = fopen(path, "wb");
  unsigned char* const pixels = malloc(3 * (size_t)width);
  if (!file || !pixels) exit_with_error(path, "cannot create the file");
  fprintf(file, "P6\n%d %d\n255\n", width, height);
  for (int row = height - 1; row >= 0; --row) {
    glReadPixels(0, row, width, 1, GL_RGB, GL_UNSIGNED_BYTE, pixels);
    fwrite(pixels, 3, width, file);
  }
  free(pixels);
  if (ferror(file) || fclose(file) != 0) exit_with_error(path, "cannot write the file");
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4 && argument_count != 5) {
    fprintf(stderr, "usage: %s HOST:PORT CA_CERTIFICATE_PEM TICKET [IMAGE.ppm]\n", arguments[0]);
    return 2;
  }
  GLFWwindow* const window = create_window();
  const GLuint program = create_pipeline();
  const voxcast_viewer_options options = {
      .relay_addresses = arguments[1], .ca_certificate_pem = arguments[2], .ticket = arguments[3]};
  voxcast_viewer* viewer;
  if (voxcast_viewer_connect(&options, &viewer) != VOXCAST_OK)
    exit_with_error("cannot connect", voxcast_get_last_error());

  voxcast_viewer_status status = {0};
  int frame_count = 0;
  while (!glfwWindowShouldClose(window) && status.state != VOXCAST_STATE_DENIED &&
         status.state != VOXCAST_STATE_ENDED) {
    voxcast_frame frame;
    if (voxcast_viewer_get_frame(viewer, 0, &frame)) {
      glBufferData(GL_ARRAY_BUFFER, frame.point_count * sizeof(voxcast_point), frame.points,
                   GL_STREAM_DRAW);
      ++frame_count;
    }
    int width, height;
    glfwGetFramebufferSize(window, &width, &height);
    glViewport(0, 0, width, height);
    /* The shader's camera. The relay sends the most detail where it looks. */
    const voxcast_head_pose pose = {{0, 1, 3.5f}, {0, 0, -1}, 1.4f, 2.5f * (float)height / 2};
    voxcast_viewer_set_head_pose(viewer, &pose);
    glUniform1f(glGetUniformLocation(program, "aspect_ratio"), (float)width / (float)height);
    glUniform1f(glGetUniformLocation(program, "voxel_size"), frame.voxel_size_m);
    glClear(GL_COLOR_BUFFER_BIT | GL_DEPTH_BUFFER_BIT);
    glDrawArraysInstanced(GL_TRIANGLE_STRIP, 0, 4, (GLsizei)frame.point_count);
    if (argument_count == 5 && frame_count == SAVED_FRAME_NUMBER) {
      save_image(arguments[4], width, height);
      break;
    }
    glfwSwapBuffers(window);
    glfwPollEvents();
    voxcast_viewer_get_status(viewer, &status);
  }
  voxcast_viewer_close(viewer);
  glfwTerminate();
  if (status.state == VOXCAST_STATE_DENIED) exit_with_error("denied", status.last_error);
  return 0;
}
