using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Voxcast
{
    /// <summary>Defers voxcast_viewer_close() until the calls on other threads have returned.</summary>
    sealed class ViewerHandle : SafeHandle
    {
        public ViewerHandle(IntPtr viewer) : base(IntPtr.Zero, true) { SetHandle(viewer); }

        public override bool IsInvalid => handle == IntPtr.Zero;

        protected override bool ReleaseHandle()
        {
            NativeMethods.voxcast_viewer_close(handle);
            return true;
        }
    }

    static class NativeMethods
    {
        public const int NameCapacity = 65;
        const string Library = "voxcast_viewer";

        [StructLayout(LayoutKind.Sequential)]
        public struct Options
        {
            public IntPtr RelayAddresses, CaCertificatePem, Ticket, Stage;
            public Transport Transport;
        }

        // Of voxcast_cue. It is read from bytes, so that a poll without a cue allocates nothing.
        public const int CueSize = 568, CueEndTimeOffset = 8, CueFlagOffset = 16, CueChannelOffset = 20, CueTextOffset = 53;

        [DllImport(Library)] public static extern IntPtr voxcast_get_last_error();
        [DllImport(Library)] public static extern long voxcast_get_time_us();
        [DllImport(Library)] public static extern Result voxcast_viewer_connect(ref Options options, out IntPtr viewer);
        [DllImport(Library)] public static extern void voxcast_viewer_close(IntPtr viewer);
        [DllImport(Library)]
        public static extern int voxcast_viewer_get_frame(ViewerHandle viewer, long displayTimeUs, out Frame frame);
        [DllImport(Library)] public static extern int voxcast_viewer_poll_cue(ViewerHandle viewer, [Out] byte[] cue);
        [DllImport(Library)]
        public static extern long voxcast_viewer_pull_audio(
            ViewerHandle viewer, long outputTimeUs, [Out] float[] samples, UIntPtr frameCount);
        [DllImport(Library)] public static extern Result voxcast_viewer_switch_stage(ViewerHandle viewer, byte[] stage);
        [DllImport(Library)] public static extern Result voxcast_viewer_set_head_pose(ViewerHandle viewer, ref HeadPose pose);
        [DllImport(Library)] public static extern Result voxcast_viewer_set_head_pose(ViewerHandle viewer, IntPtr pose);
        [DllImport(Library)]
        public static extern void voxcast_viewer_set_bandwidth_limit(ViewerHandle viewer, double megabitsPerSecond);
        [DllImport(Library)]
        public static extern void voxcast_viewer_set_max_point_count(ViewerHandle viewer, uint pointCount);
        [DllImport(Library)]
        public static extern void voxcast_viewer_set_decode_thread_count(ViewerHandle viewer, uint threadCount);
        [DllImport(Library)]
        public static extern void voxcast_viewer_get_status(ViewerHandle viewer, out ViewerStatus status);
        [DllImport(Library)]
        public static extern Result voxcast_viewer_seek(ViewerHandle viewer, TimelineOrigin origin, long offsetUs);
        [DllImport(Library)] public static extern void voxcast_viewer_set_paused(ViewerHandle viewer, int isPaused);
        [DllImport(Library)] public static extern void voxcast_viewer_go_live(ViewerHandle viewer);
        [DllImport(Library)] public static extern void voxcast_viewer_get_timeline(ViewerHandle viewer, out Timeline timeline);
        [DllImport(Library)] public static extern IntPtr voxcast_viewer_get_refusal_cause(ViewerHandle viewer);
        [DllImport(Library)]
        public static extern UIntPtr voxcast_viewer_list_stages(ViewerHandle viewer, [Out] Stage[] stages, UIntPtr capacity);

        public static void CheckResult(Result result)
        {
            if (result != Result.Ok) throw new VoxcastException(result, DecodeText(voxcast_get_last_error()));
        }

        // The default marshaling of strings uses the ANSI code page on Windows, not UTF-8.
        public static byte[] EncodeText(string text) => text == null ? null : Encoding.UTF8.GetBytes(text + "\0");

        public static string DecodeText(byte[] text, int offset = 0) =>
            text == null ? "" : Encoding.UTF8.GetString(text, offset, Array.IndexOf(text, (byte)0, offset) - offset);

        public static string DecodeText(IntPtr text)
        {
            int size = 0;
            while (Marshal.ReadByte(text, size) != 0) ++size;
            var bytes = new byte[size];
            Marshal.Copy(text, bytes, 0, size);
            return Encoding.UTF8.GetString(bytes);
        }
    }
}
