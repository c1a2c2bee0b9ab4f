package io.bumpless.engine.loader;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.bumpless.engine.Instance;
import io.bumpless.engine.Migration;
import io.bumpless.engine.Rehearsal;
import io.bumpless.engine.State;
import io.bumpless.model.ComponentDefinition;
import io.bumpless.model.Timing;
import io.bumpless.model.Value;
import io.bumpless.sdk.Component;
import io.bumpless.sdk.ComponentType;
import io.bumpless.sdk.Metric;
import io.bumpless.sdk.MigrationPlan;
import io.bumpless.sdk.Setup;
import io.bumpless.sdk.Step;
import io.bumpless.sdk.Table;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rehearsal or shadow run creates and steps components while the live one is in a step. */
class ScratchIsolationTest {
  private static final ComponentDefinition DEFINITION = TestJars.defineComponent("scratch", "1");
  private static final int CREATED_BYTES = 4 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Outputs its version, by way of a scratch array. */
  public abstract static class ScratchType implements ComponentType {
    abstract byte[] getScratch();

    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      getScratch()[0] = (byte) setup.getVersion().charAt(0);
      return step -> step.getOutput().allocate(1).setBytes(0, getScratch(), 0, 1);
    }
  }

  public static final class InstanceField extends ScratchType {
    private final byte[] scratch = new byte[1];

    @Override
    byte[] getScratch() {
      return scratch;
    }
  }

  public static final class StaticArray extends ScratchType {
    private static final byte[] SCRATCH = new byte[1];

    @Override
    byte[] getScratch() {
      return SCRATCH;
    }
  }

  public static final class StaticVariable extends ScratchType {
    private static byte[] scratch;

    @Override
    byte[] getScratch() {
      scratch = scratch == null ? new byte[1] : scratch;
      return scratch;
    }
  }

  public static final class StaticLiteral extends ScratchType {
    private static final byte[] SCRATCH = {1};

    @Override
    byte[] getScratch() {
      return SCRATCH;
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {InstanceField.class, StaticArray.class, StaticVariable.class})
  void componentsShareNoScratchSpace(Class<?> type) throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(type, ScratchType.class));
    Instance live = createLiveInstance(code, "1");
    Instance held = createLiveInstance(code, "7");

    assertThat(TestJars.runTextStep(held, 0)).isEqualTo("7");
    Value output = new Value();
    try (State state = held.createState().runToCompletion()) {
      live.step(state, 0, new Value[0], output);
    }
    assertThat(output.copyPayload()).containsExactly('1');
  }

  @Test
  void componentsShareNoOverwrittenConstant() throws IOException {
    componentsShareNoScratchSpace(StaticLiteral.class);
  }

  public static final class StaticLeak extends ScratchType {
    private static final List<byte[]> HISTORY = new ArrayList<>();

    @Override
    byte[] getScratch() {
      HISTORY.add(new byte[5 << 20]);
      return HISTORY.getFirst();
    }
  }

  @Test
  void replacedClassesKeepNoLeakedMemoryReachable() throws IOException {
    ComponentType type =
        ComponentCode.loadJar(TestJars.createJar(StaticLeak.class, ScratchType.class))
            .createType(DEFINITION, ClassScope.PRIVATE);
    Instance instance =
        Instance.createUninstrumented(type, TestJars.defineComponent("scratch", "1"));
    Value output = new Value();
    try (State state = instance.createState().runToCompletion()) {
      for (int tick = 0; tick < 10; tick++) {
        instance.step(state, tick, new Value[0], output);
        assertThat(output.copyPayload()).containsExactly('1');
      }
    }

    assertThat(new RetainedMemory(type.getClass().getClassLoader()).measureStaticFields())
        .isLessThan(1 << 20);
  }

  /** Has only constants, in forms that resemble scratch space. */
  public static final class Constants extends ScratchType {
    private static final byte[] EMPTY = new byte[0];
    private static final List<Integer> LENGTHS = new ArrayList<>(List.of(1));

    @Override
    byte[] getScratch() {
      return Arrays.copyOf(EMPTY, LENGTHS.getFirst());
    }
  }

  @Test
  void constantsCauseNoCopyOfTheClasses() throws IOException {
    ComponentCode code =
        ComponentCode.loadJar(TestJars.createJar(Constants.class, ScratchType.class));

    assertThat(code.createType(DEFINITION, ClassScope.PRIVATE))
        .hasSameClassAs(code.createType(DEFINITION, ClassScope.PRIVATE));
  }

  /** Outputs its version, which it keeps in a static array during a long step. */
  public static final class StepScratch implements ComponentType {
    private static final byte[] SCRATCH = new byte[1];

    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      byte version = (byte) setup.getVersion().charAt(0);
      return step -> {
        SCRATCH[0] = version;
        long sum = 0;
        for (int index = 0; index < 20_000; index++) {
          sum = 31 * sum + index;
        }
        step.getOutput().allocate(sum == 0 ? 2 : 1).setBytes(0, SCRATCH, 0, 1);
      };
    }
  }

  @Test
  void liveComponentsShareOneCopyThatNoRehearsalUses() throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(StepScratch.class));
    ComponentType live = code.createType(DEFINITION, ClassScope.LIVE);
    assertThat(code.createType(DEFINITION, ClassScope.REHEARSAL)).hasSameClassAs(live);

    TestJars.runTextStep(createLiveInstance(code, "1"), 0);

    assertThat(code.createType(DEFINITION, ClassScope.LIVE)).hasSameClassAs(live);
    for (ClassScope scope : List.of(ClassScope.REHEARSAL, ClassScope.THREAD)) {
      assertThat(code.createType(DEFINITION, scope))
          .doesNotHaveSameClassAs(live)
          .hasSameClassAs(code.createType(DEFINITION, scope));
    }
  }

  @Test
  void concurrentLiveStepsShareNoScratchSpace() throws IOException {
    stepConcurrently(ComponentCode.loadJar(TestJars.createJar(StepScratch.class)), ClassScope.LIVE);
  }

  private static void stepConcurrently(ComponentCode code, ClassScope scope) {
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (String version : List.of("1", "2", "3", "4")) {
      Instance instance =
          new Instance(
              code, TestJars.defineComponent("scratch", version), new Timing(20, 0, 0), scope);
      runs.add(
          CompletableFuture.runAsync(
              () -> {
                for (int tick = 0; tick < 2000; tick++) {
                  assertThat(TestJars.runTextStep(instance, tick)).isEqualTo(version);
                }
              },
              task -> new Thread(task).start()));
    }

    runs.forEach(CompletableFuture::join);
  }

  private static Instance createLiveInstance(ComponentCode code, String version) {
    return new Instance(
        code, TestJars.defineComponent("scratch", version), new Timing(20, 0, 0), ClassScope.LIVE);
  }

  @Test
  void builtInTypesShareTheirCompiledClasses() {
    for (ComponentType type : ServiceLoader.load(ComponentType.class)) {
      ComponentDefinition definition = TestJars.defineComponent(type.getName(), "1");
      assertThat(ComponentCode.getBuiltIn().createType(definition, ClassScope.PRIVATE))
          .hasSameClassAs(ComponentCode.getBuiltIn().createType(definition, ClassScope.PRIVATE));
    }
  }

  /** Outputs how many migrations its converter's copy of this class has planned. */
  public static final class PlanCounter implements ComponentType {
    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      return new CountingComponent(setup.declareTable("table" + setup.getVersion(), Long.BYTES, 1));
    }
  }

  static final class CountingComponent implements Component {
    private static final long[] PLAN_COUNT = {0};

    private final Table table;

    CountingComponent(Table table) {
      this.table = table;
    }

    @Override
    public void step(Step step) {
      step.getOutput().allocate(1).setBytes(0, new byte[] {(byte) table.getLong(0, 0)}, 0, 1);
    }

    @Override
    public void planMigration(MigrationPlan plan) {
      PLAN_COUNT[0]++;
      plan.convertTable("table1", "table2", (_, _, target) -> target.setLong(0, PLAN_COUNT[0]));
    }
  }

  @Test
  void migrationsShareAFewCopies() throws IOException {
    ComponentCode code =
        ComponentCode.loadJar(TestJars.createJar(PlanCounter.class, CountingComponent.class));
    List<Byte> planCounts = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      Instance successor = createLiveInstance(code, "2");
      Value output = new Value();
      try (State state = createLiveInstance(code, "1").createState().runToCompletion();
          State migrated = successor.startMigration(state).runToCompletion()) {
        successor.step(migrated, 0, new Value[0], output);
      }
      planCounts.add(output.copyPayload()[0]);
    }

    assertThat(planCounts).anyMatch(count -> count > 1);
  }

  /** Outputs the count of its object's steps, by way of a static array. */
  public static final class StepCounter implements ComponentType {
    private static final byte[] SCRATCH = new byte[1];

    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      // Allocates more than the tests allow for a step.
      byte[] count = new byte[CREATED_BYTES];
      Metric steps = setup.declareMetric("steps");
      return step -> {
        steps.add(1);
        SCRATCH[0] = (byte) ('0' + ++count[0]);
        step.getOutput().allocate(1).setBytes(0, SCRATCH, 0, 1);
      };
    }
  }

  @Test
  void overrunningStepRecreatesNoOtherComponent() throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(StepCounter.class));
    Instance other = createLiveInstance(code, "1");
    List<PooledClasses> copies = listCopies(code, ClassScope.LIVE);
    StringBuilder stepCounts = new StringBuilder();
    Value output = new Value();
    try (State state = other.createState().runToCompletion()) {
      other.step(state, 0, new Value[0], output);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      for (int tick = 1; tick <= 4; tick++) {
        PooledClasses overrunning = copies.get((tick - 1) % 2);
        overrunning.acquire();
        other.step(state, tick, new Value[0], output);
        overrunning.release();
        stepCounts.append((char) output.copyPayload()[0]);
      }

      assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(CREATED_BYTES);
    }
    assertThat(stepCounts).as("steps of the two objects").hasToString("1223");
    assertThat(other.getMetrics()).containsEntry("steps", 5.0);
  }

  @Test
  @ExpectedToFail(
      value = "Bug 213: a component has objects in only two copies of its classes",
      withExceptions = AssertionError.class)
  void twoOverrunningStepsRecreateNoOtherComponent() throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(StepCounter.class));
    Instance other = createLiveInstance(code, "1");
    try (State state = other.createState().runToCompletion()) {
      other.step(state, 0, new Value[0], new Value());
      listCopies(code, ClassScope.LIVE).forEach(PooledClasses::acquire);
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();

      other.step(state, 1, new Value[0], new Value());

      assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(CREATED_BYTES);
    }
  }

  @Test
  void conversionPlansNothingWhileAnotherThreadConverts() throws IOException {
    ComponentCode code =
        ComponentCode.loadJar(TestJars.createJar(PlanCounter.class, CountingComponent.class));
    Instance successor = createLiveInstance(code, "2");
    List<PooledClasses> copies = listCopies(code, ClassScope.MIGRATION);
    try (State state = createLiveInstance(code, "1").createState().runToCompletion();
        Migration first = successor.startMigration(state);
        Migration second = successor.startMigration(state)) {
      first.advance(0);
      second.advance(0);
      copies.getFirst().acquire();
      Value output = new Value();
      try (State migrated = first.runToCompletion()) {
        successor.step(migrated, 0, new Value[0], output);
      }

      assertThat(output.copyPayload()).as("plans in the second copy").containsExactly(2);
    }
  }

  @Test
  void concurrentShadowStepsShareOneCopyButNoScratchSpace() throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(StepScratch.class));
    List<PooledClasses> copies = listCopies(code, ClassScope.BACKGROUND);

    stepConcurrently(code, ClassScope.BACKGROUND);

    assertThat(copies.getFirst().listPreparedCopies(ClassScope.LIVE)).hasSize(1);
  }

  /** Never ends a step. */
  public static final class EndlessStep implements ComponentType {
    private static final long[] SCRATCH = new long[1];

    @Override
    public String getName() {
      return "scratch";
    }

    @Override
    public Component create(Setup setup) {
      return _ -> {
        while (SCRATCH[0] >= 0) {
          SCRATCH[0]++;
        }
      };
    }
  }

  @Test
  void noComponentInheritsTheClassesOfAnAbortedRehearsal() throws IOException {
    ComponentCode code = ComponentCode.loadJar(TestJars.createJar(EndlessStep.class));
    ComponentType rehearsed = code.createType(DEFINITION, ClassScope.REHEARSAL);

    Rehearsal.Result result =
        new Rehearsal(() -> createLiveInstance(code, "1"), null, null).run(List.of(), () -> 0);

    assertThat(result.failure()).contains("execution budget exhausted");
    assertThat(code.createType(DEFINITION, ClassScope.LIVE)).doesNotHaveSameClassAs(rehearsed);
  }

  private static List<PooledClasses> listCopies(ComponentCode code, ClassScope scope) {
    return Objects.requireNonNull(PooledClasses.findClasses(code.createType(DEFINITION, scope)))
        .listPreparedCopies(scope);
  }
}
