package dev.reprise.data.codec;

import static dev.reprise.data.codec.ClassMaker.call;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.reprise.data.bytes.ByteWriter;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.RecordComponent;

/**
 * Generates the body of a method that writes the record in local 1 to the {@link ByteWriter} in
 * local 2. It reserves room once, and keeps the array and the offset in locals, so that a field is
 * just {@code at = putLong(value, array, at)}.
 */
public final class WriterGenerator {
  /** The longest string that a {@code putString} method may take, so a length fits in a byte. */
  public static final int SHORT_STRING = 63;

  public static final int RECORD = 1;
  public static final int OUT = 2;

  /** Enough for any number, and for a word that is written at its last byte. */
  public static final int NUMBER_BYTES = 32;

  private static final ClassDesc WRITER = ClassMaker.describe(ByteWriter.class);

  private final ClassMaker maker;
  private final CodeBuilder code;
  private final Class<?> format;
  private final int array;
  private final int at;
  private int room;

  /**
   * Starts the method.
   *
   * @param format has the put methods, and a {@code writeString} for when {@code putString} returns
   *     -1
   * @param textBytes how many bytes the method puts besides the components
   */
  public WriterGenerator(
      ClassMaker maker, CodeBuilder code, Class<?> type, Class<?> format, int textBytes) {
    this.maker = maker;
    this.code = code;
    this.format = format;
    array = code.allocateLocal(TypeKind.REFERENCE);
    at = code.allocateLocal(TypeKind.INT);
    room = textBytes + 8;
    for (RecordComponent component : type.getRecordComponents()) {
      room += component.getType() == String.class ? SHORT_STRING + 2 : NUMBER_BYTES;
    }
    call(code.aload(RECORD).loadConstant("A " + type.getSimpleName()), Coder.class, "present");
    code.pop();
    resume();
  }

  /** Passes what is on the stack, then the array and the offset, to one of the put methods. */
  public void put(String method) {
    call(code.aload(array).iload(at), format, method);
    code.istore(at);
  }

  /** Writes a component for which {@link ClassMaker#isDirect} holds. */
  public void putDirect(RecordComponent component) {
    maker.getDirect(code, component, RECORD);
    if (component.getType() != String.class) {
      put(ClassMaker.directName("put", component));
      return;
    }
    Label done = code.newLabel();
    Label notShort = code.newLabel();
    call(code.dup().aload(array).iload(at), format, "putString");
    code.dup().iflt(notShort).istore(at).pop().goto_(done).labelBinding(notShort).pop();
    throughWriter(() -> call(code.aload(OUT), format, "writeString"));
    code.labelBinding(done);
  }

  /** Surrounds code that uses the ByteWriter itself. */
  public void throughWriter(Runnable write) {
    pause();
    write.run();
    resume();
  }

  public void finish() {
    pause();
    code.return_();
  }

  private void resume() {
    call(code.aload(OUT).loadConstant(room), ByteWriter.class, "reserve");
    code.astore(array)
        .aload(OUT)
        .invokevirtual(WRITER, "size", MethodTypeDesc.of(CD_int))
        .istore(at);
  }

  private void pause() {
    code.aload(OUT).iload(at).invokevirtual(WRITER, "size", MethodTypeDesc.of(CD_void, CD_int));
  }
}
