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
import java.util.Arrays;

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

  /** Enough for a short string or any other scalar, and for what says that it is there. */
  static final int OBJECT_BYTES = SHORT_STRING + 17;

  private static final ClassDesc WRITER = ClassMaker.describe(ByteWriter.class);

  private final ClassMaker maker;
  private final CodeBuilder code;
  private final Class<?> format;
  private final int array;
  private final int at;
  private final int room;

  /**
   * Starts a method that writes a record.
   *
   * @param format has the put methods, and a {@code writeString} for when {@code putString} returns
   *     -1
   * @param textBytes how many bytes the method puts besides the components
   */
  public WriterGenerator(
      ClassMaker maker, CodeBuilder code, Class<?> type, Class<?> format, int textBytes) {
    this(maker, code, format, textBytes + roomFor(type));
    maker.requireRecord(code, RECORD);
  }

  /** Starts a method that puts at most {@code room} bytes between two uses of the ByteWriter. */
  WriterGenerator(ClassMaker maker, CodeBuilder code, Class<?> format, int room) {
    this.maker = maker;
    this.code = code;
    this.format = format;
    this.room = room + 8;
    array = code.allocateLocal(TypeKind.REFERENCE);
    at = code.allocateLocal(TypeKind.INT);
    resume();
  }

  private static int roomFor(Class<?> record) {
    return Arrays.stream(record.getRecordComponents())
        .mapToInt(component -> component.getType().isPrimitive() ? NUMBER_BYTES : OBJECT_BYTES)
        .sum();
  }

  /** Passes what is on the stack, then the array and the offset, to one of the put methods. */
  public void put(String method) {
    call(code.aload(array).iload(at), format, method);
    code.istore(at);
  }

  /** Writes a component for which {@link ClassMaker#isDirect} holds. */
  public void putDirect(RecordComponent component) {
    maker.getDirect(code, component, RECORD);
    if (component.getType() == String.class) {
      putString();
    } else {
      put(ClassMaker.directName("put", component));
    }
  }

  /** Writes the String that is on the stack. */
  void putString() {
    putOrElse("putString", () -> call(code.aload(OUT), format, "writeString"));
  }

  /**
   * As {@link #put}, for a method that declines an unusual object by returning -1. {@code write}
   * then finds the object on the stack, and uses the ByteWriter.
   */
  public void putOrElse(String method, Runnable write) {
    Label done = code.newLabel();
    Label unusual = code.newLabel();
    call(code.dup().aload(array).iload(at), format, method);
    code.dup().iflt(unusual).istore(at).pop().goto_(done).labelBinding(unusual).pop();
    throughWriter(write);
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
