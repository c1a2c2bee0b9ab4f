package io.bumpless.engine.binding;

import static java.util.Objects.requireNonNull;

import io.bumpless.engine.state.StateLayout;
import io.bumpless.engine.state.TableLayout;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.RecordConverter;
import io.bumpless.sdk.RecordInitializer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects and checks a component's {@link MigrationPlan}. */
final class MigrationPlanner implements MigrationPlan {
  private record Conversion(int sourceIndex, @Nullable RecordConverter converter) {}

  private final StateLayout source;
  private final StateLayout target;
  private final Map<String, Conversion> conversions = new HashMap<>();

  MigrationPlanner(StateLayout source, StateLayout target) {
    this.source = source;
    this.target = target;
  }

  @Override
  public String getSourceFormat() {
    return source.getFormat();
  }

  @Override
  public String getTargetFormat() {
    return target.getFormat();
  }

  @Override
  public void convertTable(String sourceName, String targetName, RecordConverter converter) {
    int sourceIndex = source.findTable(sourceName);
    if (sourceIndex < 0) {
      throw new IllegalArgumentException("the previous state has no table " + sourceName);
    }
    if (target.findTable(targetName) < 0) {
      throw new IllegalArgumentException("the component declares no table " + targetName);
    }
    conversions.put(
        targetName, new Conversion(sourceIndex, requireNonNull(converter, "converter")));
  }

  List<TableOrigin> finish(Declarations declarations) {
    List<TableOrigin> origins = new ArrayList<>();
    for (TableLayout table : target.getTables()) {
      String name = table.name();
      Conversion conversion =
          conversions.getOrDefault(name, new Conversion(source.findTable(name), null));
      if (declarations.isResetWhenShrunk(name)
          && conversion.sourceIndex() >= 0
          && isShrunk(source.getTables().get(conversion.sourceIndex()), table)) {
        conversion = new Conversion(-1, null);
      }
      int sourceIndex = conversion.sourceIndex();
      RecordConverter converter = conversion.converter();
      if (sourceIndex >= 0) {
        checkCompatible(source.getTables().get(sourceIndex), table, converter != null);
      }
      RecordInitializer initializer = declarations.getInitializer(name);
      origins.add(new TableOrigin(table, initializer, source, sourceIndex, converter));
    }
    return origins;
  }

  private static void checkCompatible(TableLayout from, TableLayout to, boolean hasConverter) {
    if (!hasConverter && from.recordBytes() != to.recordBytes()) {
      throw new IllegalArgumentException(
          "table %s changes its record size from %d to %d bytes without a converter"
              .formatted(to.name(), from.recordBytes(), to.recordBytes()));
    }
    if (from.isGrowable() && !to.isGrowable()) {
      throw new IllegalArgumentException("growable table " + from.name() + " must stay growable");
    }
    if (isShrunk(from, to)) {
      throw new IllegalArgumentException(
          "table %s would shrink from %d to %d records"
              .formatted(to.name(), from.maxRecordCount(), to.maxRecordCount()));
    }
  }

  private static boolean isShrunk(TableLayout from, TableLayout to) {
    return !from.isGrowable() && from.maxRecordCount() > to.maxRecordCount();
  }
}
