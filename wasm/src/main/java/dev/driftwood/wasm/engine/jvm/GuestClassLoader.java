package dev.driftwood.wasm.engine.jvm;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Defines one module's classes as they are needed. They are unloaded together when the function is dropped. */
final class GuestClassLoader extends ClassLoader {
    private final Map<String, MappedBytes> packedClasses;
    private final MetaspaceBudget.Account account;

    GuestClassLoader(Map<String, MappedBytes> packedClasses, MetaspaceBudget space) {
        super(GuestClassLoader.class.getClassLoader());
        this.packedClasses = packedClasses;
        this.account = space.openAccount();
    }

    static ByteString pack(byte[] classFile) {
        try (var packed = new DeflaterInputStream(new ByteArrayInputStream(classFile))) {
            return ByteString.readFrom(packed);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static long unpackedSize(ByteString packed) {
        try (var unpacked = new InflaterInputStream(packed.newInput())) {
            return unpacked.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Looks here first, because asking the parent means searching every jar on the class path. */
    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        MappedBytes packed = packedClasses.get(name);
        if (packed == null) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        try (var unpacked = new InflaterInputStream(packed.newInput())) {
            byte[] classFile = unpacked.readAllBytes();
            account.pay(classFile.length);
            return defineClass(name, classFile, 0, classFile.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
