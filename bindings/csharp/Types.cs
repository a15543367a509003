// The types of voxcast.h, which documents each field.
using System;
using System.Runtime.InteropServices;

namespace Voxcast
{
    public enum Result { Ok, InvalidArgument, NotFound, PermissionDenied, SystemError }
    public enum Transport { Automatic, Udp, WebSocket }
    public enum ViewerState
    {
        Connecting, Playing, Full, Interrupted, OffAir, Ended, Denied, TooFar, Paused, Buffering, NoRecording
    }
    public enum TimelineOrigin { FromStart, BeforeLive }
    public enum StageState { Rehearsal, Live, Hold, Ended }

    public sealed class VoxcastException : Exception
    {
        public Result Result { get; }

        internal VoxcastException(Result result, string message) : base(message) { Result = result; }
    }

    /// <summary>A position or direction in stage coordinates: meters, right-handed, y up.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct StageVector
    {
        public float X, Y, Z;

        /// <summary>Unity is left-handed, and the audience looks along its +z axis.</summary>
        public static StageVector FromUnity(float x, float y, float z) => new StageVector { X = x, Y = y, Z = -z };

        public void ToUnity(out float x, out float y, out float z)
        {
            x = X;
            y = Y;
            z = -Z;
        }
    }

    /// <summary>The center of a cube whose edge is Frame.VoxelSizeMeters * 2^SizeLog2.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Point
    {
        public const int Size = 16;

        public StageVector Position;
        public byte Red, Green, Blue, SizeLog2;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Frame
    {
        /// <summary>Valid until the next Viewer.GetFrame() or Viewer.Dispose().</summary>
        public IntPtr Points;
        public int PointCount, LayerCount;
        public long CaptureTimeUs, AgeUs;
        public float VoxelSizeMeters;
    }

    /// <summary>A subtitle, a lighting command or other text that belongs to a capture time. See voxcast_cue.</summary>
    public struct Cue
    {
        public long CaptureTimeUs, EndTimeUs;
        public bool IsReplaced;
        public string Channel, Text;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct HeadPose
    {
        public StageVector Position, Forward;
        public float FieldOfViewRadians, PixelsPerRadian;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct ViewerStatus
    {
        public ViewerState State;
        public StageState StageState;
        public Transport Transport;
        public int FullLayerCount, StandbyCount, FailoverCount;
        public long ReceivedByteCount, DecodedFrameCount, PlayedAudioPacketCount, ConcealedAudioPacketCount;
        public long DecodeDurationUs, RoundTripTimeUs, PlayoutDelayUs;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = NativeMethods.NameCapacity)] byte[] stage;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = NativeMethods.NameCapacity)] byte[] relay;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = 256)] byte[] lastError;

        public string Stage => NativeMethods.DecodeText(stage);
        public string Relay => NativeMethods.DecodeText(relay);
        public string LastError => NativeMethods.DecodeText(lastError);
    }

    /// <summary>The stage's latest show, and where the viewer is in it. See voxcast_timeline.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Timeline
    {
        [MarshalAs(UnmanagedType.Bool)] public bool IsLive, CanRewind, IsDelayOffered;
        public int SeekCount;
        public long StartTimeUs, DurationUs, PositionUs;
    }

    [StructLayout(LayoutKind.Sequential)]
    public struct Stage
    {
        public StageState State;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = NativeMethods.NameCapacity)] byte[] name;

        public string Name => NativeMethods.DecodeText(name);
    }
}
