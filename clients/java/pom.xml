<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <groupId>io.github.lanternfeed</groupId>
  <artifactId>ebb-client</artifactId>
  <version>0.5.0</version>
  <description>Spend spare compute on optional work in a ranking service, through ebb agent.</description>

  <properties>
    <maven.compiler.source>17</maven.compiler.source>
    <maven.compiler.target>17</maven.compiler.target>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- The tests use no framework, and ./check runs them. -->
    <maven.test.skip>true</maven.test.skip>
  </properties>
</project>
