package dev.driftwood.continuation.host;

import dev.driftwood.continuation.host.HostFunction.Body;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Everything that a module may import, by {@code MODULE.NAME}. */
public final class Imports {
    private static final String SDK = "driftwood.";
    private static final String WASI = "wasi_snapshot_preview1.";
    private static final Body UNSUPPORTED = (_, _) -> Errno.NOT_SUPPORTED;
    private static final Body NO_SOCKETS = DescriptorCalls.failingWith(Errno.NOT_SOCKET);
    private static final Map<String, HostFunction> ALL = new TreeMap<>();

    static {
        yielding(SDK + "open", "ii:i", SdkCalls::open);
        yielding(SDK + "open_rendition", "iiiiiii:i", RenditionCalls::open);
        yielding(SDK + "read", "iIii:i", SdkCalls::read);
        yielding(SDK + "map", "iIii:i", SdkCalls::map);
        yielding(SDK + "stat", "iii:i", SdkCalls::stat);
        yielding(SDK + "list", "iiiiii:i", SdkCalls::list);
        yielding(SDK + "write", "iiiiIi:i", SdkCalls::write);
        yielding(SDK + "write_typed", "iiiiIiii:i", SdkCalls::writeTyped);
        yielding(SDK + "write_described", "iiiiIiii:i", SdkCalls::writeDescribed);
        yielding(SDK + "fetch", "iiiiiii:i", FetchHostCalls::fetch);
        yielding(SDK + "setting", "iiii:i", FetchHostCalls::setting);
        yielding(SDK + "append", "iiiii:i", SdkCalls::append);
        yielding(SDK + "delete", "iiI:i", SdkCalls::delete);
        yielding(SDK + "fork", "ii:i", ForkCalls::fork);
        yielding(SDK + "checkpoint", "Iiii:i", CheckpointCalls::checkpoint);
        direct(SDK + "require_room", "Ii:", SdkCalls::requireRoom);
        direct(SDK + "take_results", "i:", ForkCalls::takeResults);
        direct(SDK + "return_from_task", "ii:", ForkCalls::returnFromTask);
        yielding(SDK + "arguments", "ii:i", SdkCalls::arguments);
        yielding(SDK + "argument", "iiiii:i", SdkCalls::argument);
        yielding(SDK + "describe", "ii:", SdkCalls::describe);
        direct(SDK + "resource", "iiii:i", SdkCalls::resource);
        direct(SDK + "close", "i:", SdkCalls::close);
        direct(SDK + "discard", "ii:", SdkCalls::discard);
        direct(SDK + "fail", "iiii:", SdkCalls::fail);

        yielding(WASI + "fd_read", "iiii:i", DescriptorCalls::read);
        yielding(WASI + "fd_pread", "iiiIi:i", DescriptorCalls::readAt);
        yielding(WASI + "fd_write", "iiii:i", DescriptorCalls::write);
        yielding(WASI + "fd_pwrite", "iiiIi:i", DescriptorCalls::writeAt);
        yielding(WASI + "fd_filestat_set_size", "iI:i", DescriptorCalls::truncate);
        yielding(WASI + "fd_sync", "i:i", DescriptorCalls::sync);
        yielding(WASI + "fd_datasync", "i:i", DescriptorCalls::sync);
        yielding(WASI + "fd_close", "i:i", DescriptorCalls::close);
        yielding(WASI + "fd_renumber", "ii:i", DescriptorCalls::renumber);
        yielding(WASI + "fd_seek", "iIii:i", DescriptorCalls::seek);
        yielding(WASI + "fd_tell", "ii:i", DescriptorCalls::tell);
        direct(WASI + "fd_fdstat_get", "ii:i", DescriptorCalls::describe);
        direct(WASI + "fd_fdstat_set_flags", "ii:i", DescriptorCalls::setFlags);
        yielding(WASI + "fd_allocate", "iII:i", DescriptorCalls::allocate);
        direct(WASI + "fd_advise", "iIIi:i", DescriptorCalls::advise);

        yielding(WASI + "fd_filestat_get", "ii:i", FileStatCalls::ofDescriptor);
        yielding(WASI + "path_filestat_get", "iiiii:i", FileStatCalls::ofPath);
        direct(WASI + "fd_filestat_set_times", "iIIi:i", FileStatCalls::setTimesOfDescriptor);
        yielding(WASI + "path_filestat_set_times", "iiiiIIi:i", FileStatCalls::setTimesOfPath);

        yielding(WASI + "path_open", "iiiiiIIii:i", PathCalls::open);
        yielding(WASI + "path_rename", "iiiiii:i", PathCalls::rename);
        yielding(WASI + "path_readlink", "iiiiii:i", PathCalls::readLink);
        yielding(WASI + "path_create_directory", "iii:i", PathCalls::makeFolder);
        yielding(WASI + "path_remove_directory", "iii:i", PathCalls::removeFolder);
        yielding(WASI + "path_unlink_file", "iii:i", PathCalls::unlink);
        yielding(WASI + "fd_readdir", "iiiIi:i", PathCalls::readDirectory);
        direct(WASI + "fd_prestat_get", "ii:i", PathCalls::describeRoot);
        direct(WASI + "fd_prestat_dir_name", "iii:i", PathCalls::nameRoot);

        yielding(WASI + "args_sizes_get", "ii:i", ProcessCalls::argumentSizes);
        yielding(WASI + "args_get", "ii:i", ProcessCalls::arguments);
        yielding(WASI + "environ_sizes_get", "ii:i", ProcessCalls::variableSizes);
        yielding(WASI + "environ_get", "ii:i", ProcessCalls::variables);
        direct(WASI + "clock_res_get", "ii:i", ProcessCalls::clockResolution);
        yielding(WASI + "clock_time_get", "iIi:i", ProcessCalls::time);
        yielding(WASI + "random_get", "ii:i", ProcessCalls::random);
        yielding(WASI + "poll_oneoff", "iiii:i", ProcessCalls::poll);
        direct(WASI + "sched_yield", ":i", (_, _) -> Errno.SUCCESS);
        direct(WASI + "proc_exit", "i:", ProcessCalls::exit);

        // Standard libraries import these whether or not the program uses them.
        direct(WASI + "fd_fdstat_set_rights", "iII:i", DescriptorCalls.failingWith(Errno.NOT_SUPPORTED));
        direct(WASI + "path_link", "iiiiiii:i", UNSUPPORTED);
        direct(WASI + "path_symlink", "iiiii:i", UNSUPPORTED);
        direct(WASI + "proc_raise", "i:i", UNSUPPORTED);
        direct(WASI + "sock_accept", "iii:i", NO_SOCKETS);
        direct(WASI + "sock_recv", "iiiiii:i", NO_SOCKETS);
        direct(WASI + "sock_send", "iiiii:i", NO_SOCKETS);
        direct(WASI + "sock_shutdown", "ii:i", NO_SOCKETS);
    }

    private Imports() {}

    public static Optional<HostFunction> find(String name) {
        return Optional.ofNullable(ALL.get(name));
    }

    public static List<String> names() {
        return List.copyOf(ALL.keySet());
    }

    private static void yielding(String name, String signature, Body body) {
        ALL.put(name, new HostFunction(signature, true, body));
    }

    private static void direct(String name, String signature, Body body) {
        ALL.put(name, new HostFunction(signature, false, body));
    }
}
