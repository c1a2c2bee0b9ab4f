package io.bumpless.engine.binding;

import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import org.jspecify.annotations.Nullable;

/** The result of one call of {@link ComponentType#create}, and what its steps have shown. */
record ComponentObject(
    ComponentType type,
    Component component,
    Declarations declarations,
    LeakDetector leakDetector,
    @Nullable AllocationHistory allocationHistory) {}
