package dev.driftwood.base;

import java.util.Objects;

/** The release that this code belongs to. */
public final class Release {
    /** Classes that are not in a jar have no version. */
    public static final String NAME =
            Objects.requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

    private Release() {}
}
